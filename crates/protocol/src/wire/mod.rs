//! What nodes send each other, and the values on which they must agree.

mod binding;
mod blob;
mod cut;
mod fleet_identity;
mod guard;
mod hello;
mod holdings;
mod lag;
mod member;
mod message;
mod previous;
mod query;
mod release;
mod reservation;
#[cfg(test)]
mod tests;

pub use self::{
    binding::{Binding, BindingRequest, SummaryBytes},
    blob::{Availability, LeasedBlob, Offer, OfferState, ReplicaKeys, StripeSet, compute_team_id},
    cut::{CutMessage, CutReport, WriteKey},
    guard::{Guard, Topic},
    hello::FleetHello,
    holdings::{HolderStatus, HoldingPurpose, HoldingReport, HoldingRequest, ItemSet},
    lag::LagReport,
    member::{Identity, Member, hash_address},
    message::{Message, ReplicaStatus, StartReport, Summary, VersionReport},
    query::{QueryId, QueryRequest, QueryResult, QueryRow, QueryScope},
    release::Release,
    reservation::{ReservationMessage, ReservationStatus},
};
pub(crate) use self::{
    fleet_identity::{FleetIdentity, OLDEST_RECORD_COUNT, create_identity_record},
    previous::PreviousWireLinks,
};

/// The highest wire version that this release speaks.
pub const PROTOCOL_VERSION: u32 = 7;

/// The lowest wire version that this release speaks, which is that of the previous release.
pub const MIN_PROTOCOL_VERSION: u32 = 6;

/// The largest encoded message that a node accepts. It bounds the buffer of each link.
pub const MAX_MESSAGE_SIZE: usize = 4 << 20;

/// The distinct nodes that hold an acknowledged write, so that it survives the loss of any two.
pub const REPLICA_COUNT: usize = 3;

/// Identifies a link: one control and one bulk connection to a peer. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

impl LinkId {
    /// This node itself. Drivers number their links from 1.
    pub(crate) const LOCAL: Self = Self(0);
}
