//! Switches for deliberate defects, which show that the fault scenarios' checks can fail.
//!
//! Every build type-checks the injection points, so they follow any refactoring. Without the
//! feature `defects` their conditions are the constant `false`, and the compiler removes them.

use std::path::{Path, PathBuf};

use strum::{IntoStaticStr, VariantArray};

pub const ARE_DEFECTS_ENABLED: bool = cfg!(feature = "defects");

/// With the feature `defects`, a defect is active on a node while its trigger file exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "kebab-case")]
pub enum Defect {
    /// A write names another member as its third replica, without waiting for it.
    AcknowledgeTwoCopies,
    SkipFsync,
    SkipDirectoryFsync,
    RetryFailedFsync,
    /// Each add record is a tag of its own, and a retraction removes only the earlier ones.
    RandomTags,
    /// A tombstone is ignored unless it arrives soon after its creation.
    DropTombstone,
    /// A contribution is ready once its record arrives, and the base replaces its missing payload.
    PublishUnverified,
    SkipReadVerification,
    /// Models are averaged in f32, in the order in which the node first merged each contribution.
    #[strum(serialize = "f32-arrival-order")]
    F32ArrivalOrder,
    /// One bit of every model is wrong.
    WrongModel,
    /// One bit of the next model is wrong.
    WrongModelOnce,
    /// One bit of every stripe that the node computes for a shared merge is wrong.
    WrongStripes,
    /// A shared merge accepts a stripe that only one member has computed.
    TrustOneStripeHash,
    OtherProtocolVersion,
    /// A slot's earlier contributions stay live.
    KeepReplacedLive,
    /// A slot is empty until the node holds its new contribution.
    DropBeforeFetch,
    SelectStaged,
    /// Every attempt of a push to a slot is a new write, whatever head it names.
    RepeatSlotPush,
    RollbackBeatsPush,
    /// A rollback writes only one slot.
    PartialRollback,
    /// The loser of concurrent writes counts as replaced.
    EvictConflictLoser,
    SkipReplacedRetention,
    /// A channel that was moved concurrently has no version.
    HideContestedChannel,
}

impl Defect {
    #[inline(always)]
    pub fn is_active(self) -> bool {
        ARE_DEFECTS_ENABLED && self.get_own_trigger_path().exists()
    }

    /// Deactivates the defect, and returns whether it was active.
    #[inline(always)]
    pub fn take_trigger(self) -> bool {
        ARE_DEFECTS_ENABLED && std::fs::remove_file(self.get_own_trigger_path()).is_ok()
    }

    pub fn get_name(self) -> &'static str {
        self.into()
    }

    /// The file is beside `data_directory`, so that it survives a power loss or a wipe.
    pub fn get_trigger_path(self, data_directory: &Path) -> PathBuf {
        data_directory.with_extension(self.get_name())
    }

    fn get_own_trigger_path(self) -> PathBuf {
        let directory = std::env::args_os().skip_while(|argument| argument != "--data-dir").nth(1);
        self.get_trigger_path(directory.unwrap_or_default().as_ref())
    }
}
