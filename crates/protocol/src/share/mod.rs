//! Divides the merge of a large model among nodes. `docs/internals/shared-merges.md` explains the
//! design.
//!
//! The fleet is divided into cells, and a model into stripes. Two members of a cell own each stripe.
//! A node asks both for the stripe's hash and one for a patch, and accepts the result if it has
//! the hash of both. Any member computes any stripe of any set on request, so nodes need not agree
//! on cells, owners or sets.
//!
//! These types run inside one merge job, and not in [`Core`](crate::Core), whose lock they would
//! hold for hundreds of replies. They do no I/O either.

mod abstention;
mod cell;
mod cost;
mod message;
mod owner;
mod requester;
mod stripe;
mod suspects;
#[cfg(test)]
mod tests;
mod tuning;

pub use self::{
    abstention::Abstention,
    cell::{Cell, StripeLayout},
    cost::{MergeCosts, MergeMode, MergeSize},
    message::{
        MAX_STRIPE_FRAME_SIZE, StripePatch, StripeQuery, StripeReply, StripeRequest, StripeTask,
    },
    owner::{OwnerSchedule, StripeDemand, WaitingSession},
    requester::{ShareOutcome, SharedMerge},
    suspects::Suspects,
    tuning::{BUSY_INTERVAL, MIN_SHARED_MODEL_SIZE, OPEN_TIMEOUT},
};
pub(crate) use self::{cell::count_max_stragglers, tuning::OWNER_COUNT};
