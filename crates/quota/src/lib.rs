//! Shares the limits of a node among teams. A request past a [`FairLimit`] is refused, and one at a
//! [`FairQueue`] waits.

mod limit;
mod queue;

use std::sync::Arc;

pub use limit::{FairLimit, Permit, SpaceLimit};
use mergemesh_api::{Principal, Role};
use mergemesh_types::Hash;
pub use queue::FairQueue;

/// The owner of a share. The default is the node itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Account {
    pub team: Arc<str>,
    /// Admin tokens have an account of their own, which the team's other tokens cannot use up.
    pub is_admin: bool,
    /// So do requests that remove something: a contribution, a token, a pin or a pool.
    pub is_removal: bool,
}

impl Account {
    pub fn new(principal: &Principal, is_removal: bool) -> Self {
        let (team, is_admin) = (principal.team.as_str().into(), principal.role == Role::Admin);
        Self { team, is_admin, is_removal }
    }

    /// Returns an identifier that is equal on all nodes.
    pub fn compute_id(&self) -> u64 {
        let flags = [self.is_admin.into(), self.is_removal.into()];
        Hash::hash_bytes(&[&flags, self.team.as_bytes()].concat()).get_prefix()
    }
}

#[cfg(test)]
fn create_account(team: impl ToString) -> Account {
    Account { team: team.to_string().into(), ..Account::default() }
}
