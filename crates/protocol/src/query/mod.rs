//! Fleet-wide queries. The driver defines the questions and the answers; here they are bytes.
//!
//! A query floods over the open links. The link on which a node first receives it leads to that
//! node's parent, and two copies that cross on a link tell both ends that neither is the other's
//! child. Rows stream towards the origin in batches, so no timeout depends on the tree's depth, and
//! a paused node holds back only the rows that it has already received.

mod rate;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_types::Hash;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use self::rate::{Rate, RateLimiter};
use crate::{Core, Effect, LinkId, Message, RequestId};

pub const MAX_QUERY_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUESTION_SIZE: usize = 1024;
/// The most bytes of rows that a node passes on for one query.
const MAX_ANSWER_SIZE: usize = 3 << 20;
const ROW_OVERHEAD: usize = 40;
/// Far above the overlay's diameter. It ends a flood that a resumed node restarts.
const MAX_HOP_COUNT: u8 = 64;
/// For one account. All accounts together may have 1.5 times as many.
const MAX_ACTIVE_QUERIES: usize = 256;
/// A node that is still collecting tells its parent so at this period.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);
/// A link is given up after this long without a message for the query, plus two round trips.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const SEEN_ID_RETENTION: Duration = Duration::from_secs(60);
/// The floods that one node may start for one account.
const ORIGIN_RATE: Rate = Rate { interval: Duration::from_millis(100), burst_count: 30 };
/// The queries that one node takes part in for one account, whatever their origin.
const RELAY_RATE: Rate = Rate { interval: Duration::from_millis(20), burst_count: 200 };

pub type QueryId = u64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QueryScope {
    /// One row from every node that has an answer, the origin included.
    EveryNode,
    /// The first row from a linked peer.
    AnyPeer,
    /// The first row from any node but the origin.
    AnyNode,
    /// The row of the node at the end of an earlier [`QueryResult::route`]. Nothing is flooded.
    Route(Vec<Hash>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRequest {
    pub scope: QueryScope,
    #[serde(with = "serde_bytes")]
    pub question: Vec<u8>,
    /// At most [`MAX_QUERY_TIMEOUT`].
    pub timeout: Duration,
    /// Identifies the team that asks, since every node limits the queries of each team separately.
    pub account_id: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRow {
    pub node_id: Hash,
    #[serde(with = "serde_bytes")]
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryResult {
    /// At the origin: in node id order, one for each node.
    pub rows: Vec<QueryRow>,
    /// Unless the scope is `EveryNode`: the node ids from the row's node back to the origin's peer.
    pub route: Vec<Hash>,
    /// Whether a limit, a timeout or a failure during the query may have lost rows. A node that
    /// never acknowledges the query is unreachable, and does not count as a loss.
    pub is_partial: bool,
}

#[derive(Default)]
pub(crate) struct Queries {
    active: BTreeMap<QueryId, Query>,
    seen_ids: BTreeSet<QueryId>,
    seen_expiries: VecDeque<(Duration, QueryId)>,
    origin_limiter: RateLimiter,
    relay_limiter: RateLimiter,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Parent {
    Driver(RequestId),
    Link(LinkId),
}

struct Query {
    parent: Parent,
    account_id: u64,
    needs_every_row: bool,
    deadline: Duration,
    awaits_own_row: bool,
    awaited_links: BTreeMap<LinkId, AwaitedLink>,
    /// What has not been sent to the parent yet.
    unsent: QueryResult,
    answer_size: usize,
    next_keep_alive: Duration,
}

struct AwaitedLink {
    last_message: Duration,
    is_child: bool,
}

impl Queries {
    pub fn is_busy(&self) -> bool {
        !self.active.is_empty()
    }

    fn has_capacity(&self, account_id: u64) -> bool {
        let account_queries = self.active.values().filter(|query| query.account_id == account_id);
        self.active.len() < MAX_ACTIVE_QUERIES * 3 / 2
            && account_queries.count() < MAX_ACTIVE_QUERIES
    }
}

impl Query {
    fn add_rows(&mut self, result: QueryResult) {
        self.unsent.is_partial |= result.is_partial;
        for row in result.rows {
            self.answer_size += row.value.len() + ROW_OVERHEAD;
            if self.answer_size > MAX_ANSWER_SIZE {
                self.unsent.is_partial = true;
            } else {
                self.unsent.rows.push(row);
                self.unsent.route.clone_from(&result.route);
            }
        }
    }

    fn is_finished(&self) -> bool {
        !self.needs_every_row && !self.unsent.rows.is_empty()
            || !self.awaits_own_row && self.awaited_links.is_empty()
    }
}

impl Core {
    pub(crate) fn start_query(&mut self, request_id: RequestId, request: QueryRequest) {
        let is_flood = matches!(request.scope, QueryScope::EveryNode | QueryScope::AnyNode);
        let query_id = self.rng.random();
        let limiter = &mut self.queries.origin_limiter;
        if is_flood && !limiter.take_token(&ORIGIN_RATE, request.account_id, self.now) {
            return self.refuse_query(Parent::Driver(request_id), query_id);
        }
        self.join_query(Parent::Driver(request_id), query_id, request, 0);
    }

    pub(crate) fn handle_query(
        &mut self,
        link: LinkId,
        query_id: QueryId,
        request: QueryRequest,
        hop_count: u8,
    ) {
        if !self.queries.seen_ids.contains(&query_id) {
            return self.join_query(Parent::Link(link), query_id, request, hop_count);
        }
        if let Some(query) = self.queries.active.get_mut(&query_id)
            && (query.parent == Parent::Link(link) || query.awaited_links.remove(&link).is_some())
        {
            return self.advance_query(query_id);
        }
        self.send_result(Parent::Link(link), query_id, QueryResult::default(), true);
    }

    fn refuse_query(&mut self, parent: Parent, query_id: QueryId) {
        let result = QueryResult { is_partial: true, ..QueryResult::default() };
        self.send_result(parent, query_id, result, true);
    }

    fn join_query(
        &mut self,
        parent: Parent,
        query_id: QueryId,
        mut request: QueryRequest,
        hop_count: u8,
    ) {
        let (now, queries) = (self.now, &mut self.queries);
        let is_admitted = request.question.len() <= MAX_QUESTION_SIZE
            && hop_count < MAX_HOP_COUNT
            && queries.has_capacity(request.account_id)
            && queries.relay_limiter.take_token(&RELAY_RATE, request.account_id, now);
        if !is_admitted {
            return self.refuse_query(parent, query_id);
        }
        queries.seen_ids.insert(query_id);
        queries.seen_expiries.push_back((now + SEEN_ID_RETENTION, query_id));

        let is_origin = matches!(parent, Parent::Driver(_));
        let mut other_links = self.links.open.iter().filter(|(id, _)| Parent::Link(**id) != parent);
        let (targets, awaits_own_row): (Vec<LinkId>, bool) = match &mut request.scope {
            QueryScope::AnyPeer if !is_origin => (Vec::new(), true),
            QueryScope::Route(route) => match route.pop() {
                Some(node_id) => match other_links.find(|(_, link)| link.peer.node_id == node_id) {
                    Some((id, _)) => (vec![*id], false),
                    None => return self.refuse_query(parent, query_id),
                },
                None => (Vec::new(), true),
            },
            scope => {
                let links = other_links.map(|(id, _)| *id).collect();
                (links, !is_origin || *scope == QueryScope::EveryNode)
            }
        };
        let await_link =
            |link: &LinkId| (*link, AwaitedLink { last_message: now, is_child: false });
        let query = Query {
            parent,
            account_id: request.account_id,
            needs_every_row: request.scope == QueryScope::EveryNode,
            deadline: now + request.timeout.min(MAX_QUERY_TIMEOUT),
            awaits_own_row,
            awaited_links: targets.iter().map(await_link).collect(),
            unsent: QueryResult::default(),
            answer_size: 0,
            next_keep_alive: now + KEEP_ALIVE_INTERVAL,
        };
        self.queries.active.insert(query_id, query);
        if !is_origin {
            self.send_result(parent, query_id, QueryResult::default(), false);
        }
        for link in targets {
            let (request, hop_count) = (request.clone(), hop_count + 1);
            self.links.retain_link(link, self.now);
            self.send(link, Message::Query { query_id, request, hop_count });
        }
        if awaits_own_row {
            self.emit(Effect::AnswerQuery { query_id, question: request.question });
        }
        self.advance_query(query_id);
    }

    pub(crate) fn handle_own_answer(&mut self, query_id: QueryId, value: Option<Vec<u8>>) {
        let Some(query) = self.queries.active.get_mut(&query_id) else { return };
        let node_id = self.config.identity.node_id;
        let rows = value.map(|value| QueryRow { node_id, value }).into_iter().collect();
        query.awaits_own_row = false;
        query.add_rows(QueryResult { rows, ..QueryResult::default() });
        self.advance_query(query_id);
    }

    pub(crate) fn handle_query_answer(
        &mut self,
        link: LinkId,
        query_id: QueryId,
        mut result: QueryResult,
        is_final: bool,
    ) {
        let Some(query) = self.queries.active.get_mut(&query_id) else { return };
        self.links.retain_link(link, self.now);
        if is_final {
            query.awaited_links.remove(&link);
        } else {
            // This also takes back a link that was given up too early.
            query
                .awaited_links
                .insert(link, AwaitedLink { last_message: self.now, is_child: true });
        }
        if !query.needs_every_row {
            result.route.extend(self.links.open.get(&link).map(|link| link.peer.node_id));
        }
        query.add_rows(result);
        self.advance_query(query_id);
    }

    fn advance_query(&mut self, query_id: QueryId) {
        if self.queries.active.get(&query_id).is_some_and(Query::is_finished)
            && let Some(query) = self.queries.active.remove(&query_id)
        {
            self.send_result(query.parent, query_id, query.unsent, true);
        }
    }

    fn send_result(
        &mut self,
        parent: Parent,
        query_id: QueryId,
        mut result: QueryResult,
        is_final: bool,
    ) {
        match parent {
            Parent::Link(link) => {
                self.links.retain_link(link, self.now);
                self.send(link, Message::QueryAnswer { query_id, result, is_final });
            }
            Parent::Driver(request_id) => {
                result.rows.sort_by_key(|row| row.node_id);
                result.rows.dedup_by_key(|row| row.node_id);
                self.emit(Effect::QueryFinished { request_id, result });
            }
        }
    }

    pub(crate) fn tick_queries(&mut self) {
        let (now, queries) = (self.now, &mut self.queries);
        while let Some((_, id)) = queries.seen_expiries.pop_front_if(|(expiry, _)| *expiry <= now) {
            queries.seen_ids.remove(&id);
        }
        for (query_id, mut query) in std::mem::take(&mut queries.active) {
            query.awaited_links.retain(|link, awaited| {
                let timeout = SILENCE_TIMEOUT + 2 * self.links.get_round_trip(*link);
                let is_alive =
                    self.links.open.contains_key(link) && now <= awaited.last_message + timeout;
                query.unsent.is_partial |= !is_alive && awaited.is_child;
                is_alive
            });
            if query.is_finished() || now >= query.deadline {
                query.unsent.is_partial |= !query.is_finished();
                self.send_result(query.parent, query_id, query.unsent, true);
                continue;
            }
            let is_due = !query.unsent.rows.is_empty() || now >= query.next_keep_alive;
            if is_due && matches!(query.parent, Parent::Link(_)) {
                query.next_keep_alive = now + KEEP_ALIVE_INTERVAL;
                self.send_result(query.parent, query_id, std::mem::take(&mut query.unsent), false);
            }
            self.queries.active.insert(query_id, query);
        }
    }
}

#[cfg(test)]
mod tests;
