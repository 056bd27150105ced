//! Which connections are idle, and which of them is closed for a new one at the connection limit.
//!
//! A connection has no team until its first request, so it cannot be refused fairly. Instead the
//! requests in progress are limited to fewer than the connections, and the rest can be evicted.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
    time::Instant,
};

use mergemesh_quota::Account;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

struct State {
    /// That of the last authenticated request.
    account: Option<Account>,
    request_count: usize,
    idle_since: Instant,
}

/// A connection is idle unless it has an authenticated request in progress.
pub(crate) struct Activity {
    state: Mutex<State>,
    pub eviction: CancellationToken,
}

/// Keeps its connection from being evicted.
pub(crate) struct ActiveRequest(Arc<Activity>);

impl Activity {
    pub fn start_request(self: Arc<Self>, account: Account) -> ActiveRequest {
        let mut state = self.state.lock();
        (state.account, state.request_count) = (Some(account), state.request_count + 1);
        drop(state);
        ActiveRequest(self)
    }
}

impl Drop for ActiveRequest {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        (state.request_count, state.idle_since) = (state.request_count - 1, Instant::now());
    }
}

#[derive(Default)]
pub(crate) struct ConnectionTable(Vec<Weak<Activity>>);

impl ConnectionTable {
    pub fn add_connection(&mut self) -> Arc<Activity> {
        if self.0.len() == self.0.capacity() {
            self.0.retain(|activity| activity.strong_count() > 0);
            // Keeps the cost of that pass constant for each connection.
            self.0.reserve(self.0.len());
        }
        let state = State { account: None, request_count: 0, idle_since: Instant::now() };
        let activity = Arc::new(Activity { state: state.into(), eviction: Default::default() });
        self.0.push(Arc::downgrade(&activity));
        activity
    }

    /// Evicts the longest-idle connection of the account that has the most idle ones. Connections
    /// without an account count as one more account.
    pub fn evict_idle_connection(&self) {
        let mut idle_connections = HashMap::<_, Vec<_>>::new();
        for activity in self.0.iter().filter_map(Weak::upgrade) {
            let state = activity.state.lock();
            if state.request_count == 0 && !activity.eviction.is_cancelled() {
                let entry = (state.idle_since, activity.clone());
                idle_connections.entry(state.account.clone()).or_default().push(entry);
            }
        }
        let largest_group = idle_connections.into_values().max_by_key(Vec::len).unwrap_or_default();
        if let Some((_, activity)) = largest_group.iter().min_by_key(|(since, _)| *since) {
            let state = activity.state.lock();
            if state.request_count == 0 {
                activity.eviction.cancel();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_the_oldest_idle_connection_of_the_team_with_the_most() {
        let mut table = ConnectionTable::default();
        let mut add_request = |team: &str| {
            let account = Account { team: team.into(), ..Account::default() };
            table.add_connection().start_request(account)
        };
        let active_request = add_request("heavy");
        let idle = ["other", "heavy", "heavy", "heavy"].map(|team| add_request(team).0.clone());
        let list_evicted = || idle.each_ref().map(|activity| activity.eviction.is_cancelled());
        (0..2).for_each(|_| table.evict_idle_connection());
        assert_eq!(list_evicted(), [false, true, true, false]);
        (0..3).for_each(|_| table.evict_idle_connection());
        assert_eq!(list_evicted(), [true; 4]);
        assert!(!active_request.0.eviction.is_cancelled());
    }
}
