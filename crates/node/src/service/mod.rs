//! The operations that clients can ask of a node, with one module for each resource of the API.

mod annotations;
mod audit;
mod blobs;
mod bulk_reads;
mod channels;
mod contributions;
mod evidence;
mod fleet;
mod limits;
mod node;
mod pools;
mod revocations;
mod shared_sets;
mod shutdown;
mod status;
mod upload;
mod versions;
mod writes;

use std::ops::Deref;

pub use channels::reads::ChannelSubscription;
pub use fleet::{FleetAnswers, NodeReport, PoolReport, ServedReport};
use mergemesh_api::{ApiError, ErrorCode, PoolAddress};
use mergemesh_protocol::{
    AnnotationError, ChannelError, Core, PinError, PoolError, SlotError, WriteError,
};
use mergemesh_types::Hash;
pub use node::Node;
pub use pools::base::OpenPoolFile;
use pools::lifecycle::{find_pool, list_pool_addresses};
use pools::recipes::{convert_recipe_parameters, derive_recipe};
use status::monitoring::describe_pool_problems;
pub use status::node_status::NodeMetrics;
pub use versions::resolve::Access;

use crate::driver::State;

fn convert_write_error(error: WriteError) -> ApiError {
    let code = match error {
        WriteError::CatchingUp => ErrorCode::CatchingUp,
        WriteError::TokenRevoked => ErrorCode::Unauthenticated,
        WriteError::Refused { .. }
        | WriteError::RecordNotStored
        | WriteError::BaseUnavailable
        | WriteError::RequiresUpgrade => ErrorCode::Refused,
        WriteError::DiskFull { .. } => ErrorCode::DiskFull,
        WriteError::OutcomeUnknown { .. }
        | WriteError::LocalCopyTimeout
        | WriteError::UnconfirmedDuplicate(_)
        | WriteError::Slot(SlotError::RetractedSinceAttempt { .. }) => ErrorCode::OutcomeUnknown,
        WriteError::Slot(SlotError::DeactivatedByAdmin { .. })
        | WriteError::DeactivatedInAncestor { .. } => ErrorCode::Forbidden,
        WriteError::Slot(SlotError::WeightRequired { .. }) => ErrorCode::InvalidPayload,
        WriteError::Slot(SlotError::SlotNotObserved { .. }) => ErrorCode::NotObserved,
        WriteError::PoolNotFound | WriteError::Pool(PoolError::Purged) => ErrorCode::PoolNotFound,
        WriteError::Pool(PoolError::TooManyBlockedTeams { .. }) => ErrorCode::InvalidParameter,
        WriteError::Pool(
            PoolError::TooManyBlobs { .. }
            | PoolError::TooManyRecords { .. }
            | PoolError::RecordsTooLarge { .. },
        ) => ErrorCode::TooLarge,
        WriteError::Slot(SlotError::TooManyChanges { .. }) => ErrorCode::TooLarge,
        WriteError::Slot(SlotError::PayloadsChanged) => ErrorCode::Refused,
        WriteError::Pool(PoolError::FoldsRetracted { .. }) => ErrorCode::Retracted,
        WriteError::Pool(_) | WriteError::Slot(_) => ErrorCode::Conflict,
        WriteError::PayloadsGone(_) => ErrorCode::VersionGone,
        WriteError::RecipeConflict { .. }
        | WriteError::WeightConflict { .. }
        | WriteError::Folded { .. }
        | WriteError::FoldedRun { .. } => ErrorCode::Conflict,
        WriteError::FilesConflict => ErrorCode::Conflict,
        WriteError::Retracted { .. } | WriteError::RetractedInAncestor { .. } => {
            ErrorCode::Retracted
        }
        WriteError::RevisionNotObserved { .. } | WriteError::NotObserved { .. } => {
            ErrorCode::NotObserved
        }
        WriteError::Policy(_)
        | WriteError::ForeignTeam { .. }
        | WriteError::Forbidden { .. }
        | WriteError::ResubmissionForbidden { .. } => ErrorCode::Forbidden,
        WriteError::Pin(PinError::NotObserved { .. }) => ErrorCode::VersionNotFound,
        WriteError::Channel(ChannelError::Forbidden { .. }) => ErrorCode::Forbidden,
        WriteError::Channel(
            ChannelError::Retracted { .. } | ChannelError::RetractedBase { .. },
        ) => ErrorCode::Retracted,
        WriteError::Annotation(AnnotationError::AdminKey { .. }) => ErrorCode::Forbidden,
        WriteError::Annotation(AnnotationError::TooManyKeys { .. }) => ErrorCode::TooLarge,
        WriteError::Pin(_) | WriteError::Channel(_) | WriteError::Annotation(_) => {
            ErrorCode::Conflict
        }
    };
    ApiError::new(code, error)
}

fn check_caught_up(core: &Core) -> Result<(), ApiError> {
    core.is_caught_up().then_some(()).ok_or_else(|| convert_write_error(WriteError::CatchingUp))
}

fn describe_missing_pool(address: &PoolAddress) -> ApiError {
    ApiError::new(ErrorCode::PoolNotFound, format!("pool {address} does not exist"))
}

impl Node {
    pub fn get_lock_hold_times(&self) -> crate::LatencyHistogram {
        self.read_state().lock_hold_times
    }

    fn read_state(&self) -> impl Deref<Target = State> {
        self.0.driver.read_state()
    }

    /// Calls `read` until it needs no unloaded record, and loads those while the state is unlocked.
    fn read_with_loads<T>(&self, mut read: impl FnMut() -> T) -> Result<T, ApiError> {
        Ok(self.try_read_with_loads(&mut read)?.unwrap_or_else(read))
    }

    fn try_read_with_loads<T>(&self, read: impl FnMut() -> T) -> Result<Option<T>, ApiError> {
        self.0.driver.try_read_with_loads(read).map_err(|error| {
            let message = format!("this node cannot read an old record of records.log: {error}");
            ApiError::new(ErrorCode::Internal, message)
        })
    }

    /// Runs `look_up`, and again after a refresh if it finds nothing, since the client may have
    /// just written through another node. Without the peers' answers it fails with `catching_up`.
    async fn look_up_with_refresh<T>(
        &self,
        look_up: impl Fn(&Core) -> Result<T, ApiError>,
    ) -> Result<T, ApiError> {
        let result = self.read_with_loads(|| look_up(&self.read_state().core))?;
        if !result.as_ref().is_err_and(|error| {
            matches!(
                error.code,
                ErrorCode::PoolNotFound | ErrorCode::NotObserved | ErrorCode::VersionNotFound
            )
        }) {
            return result;
        }
        self.synchronize_records().await?;
        self.read_with_loads(|| look_up(&self.read_state().core))?
    }

    pub(crate) async fn resolve_pool(&self, address: &PoolAddress) -> Result<Hash, ApiError> {
        self.look_up_with_refresh(|core| find_pool(core, address)).await
    }
}
