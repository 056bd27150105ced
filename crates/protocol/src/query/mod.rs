//! Fleet-wide queries. The driver and the search for holders define the questions and the answers;
//! here they are bytes.
//!
//! A query floods over the open links. The link on which a node first receives it leads to that
//! node's parent, and two copies that cross on a link tell both ends that neither is the other's
//! child. Rows stream towards the origin in batches, so no timeout depends on the tree's depth, and
//! a paused node holds back only the rows that it has already received.

mod rate;
#[cfg(test)]
mod tests;
mod tuning;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use mergemesh_types::Hash;
use rand::RngExt;

pub use self::tuning::{MAX_ANSWER_SIZE, MAX_QUERY_TIMEOUT};
use self::{
    rate::RateLimiter,
    tuning::{
        KEEP_ALIVE_INTERVAL, MAX_ACTIVE_QUERIES, MAX_HOP_COUNT, MAX_QUESTION_SIZE,
        MAX_SEARCH_QUESTION_SIZE, ORIGIN_RATE, RELAY_RATE, ROW_OVERHEAD, SEEN_ID_RETENTION,
        SILENCE_TIMEOUT,
    },
};
use crate::{
    Effect, LinkId, Message, QueryId, QueryRequest, QueryResult, QueryRow, QueryScope, RequestId,
    context::Context, peers::Links,
};

#[derive(Default)]
pub(crate) struct Queries {
    active: BTreeMap<QueryId, Query>,
    seen_ids: BTreeSet<QueryId>,
    seen_expiries: VecDeque<(Duration, QueryId)>,
    origin_limiter: RateLimiter,
    relay_limiter: RateLimiter,
    search_outputs: VecDeque<SearchOutput>,
}

/// What a query with [`QueryScope::Search`] needs from the state machine, or gives it.
pub(crate) enum SearchOutput {
    /// Must be answered with [`Queries::handle_own_answer`].
    Question { query_id: QueryId, question: Vec<u8> },
    /// The rows of a query of this node. Clones have one row each.
    Finished { query_id: QueryId, rows: Vec<QueryRow> },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Parent {
    Driver(RequestId),
    Search,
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

impl Queries {
    pub fn start_query(
        &mut self,
        context: &mut Context,
        links: &Links,
        request_id: RequestId,
        request: QueryRequest,
    ) {
        let is_flood = matches!(request.scope, QueryScope::EveryNode | QueryScope::AnyNode);
        let query_id = context.rng.random();
        let limiter = &mut self.origin_limiter;
        if is_flood && !limiter.take_token(&ORIGIN_RATE, request.account_id, context.now) {
            return self.refuse_query(context, links, Parent::Driver(request_id), query_id);
        }
        self.join_query(context, links, Parent::Driver(request_id), query_id, request, 0);
    }

    /// The caller limits the rate of searches.
    pub fn start_search(
        &mut self,
        context: &mut Context,
        links: &Links,
        query_id: QueryId,
        account_id: u64,
        question: Vec<u8>,
    ) {
        let (scope, timeout) = (QueryScope::Search, MAX_QUERY_TIMEOUT);
        let request = QueryRequest { scope, question, timeout, account_id };
        self.join_query(context, links, Parent::Search, query_id, request, 0);
    }

    pub fn poll_search_output(&mut self) -> Option<SearchOutput> {
        self.search_outputs.pop_front()
    }

    pub fn handle_query(
        &mut self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        query_id: QueryId,
        request: QueryRequest,
        hop_count: u8,
    ) {
        if !self.seen_ids.contains(&query_id) {
            return self.join_query(
                context,
                links,
                Parent::Link(link),
                query_id,
                request,
                hop_count,
            );
        }
        if let Some(query) = self.active.get_mut(&query_id)
            && (query.parent == Parent::Link(link) || query.awaited_links.remove(&link).is_some())
        {
            return self.advance_query(context, links, query_id);
        }
        self.send_result(
            context,
            links,
            Parent::Link(link),
            query_id,
            QueryResult::default(),
            true,
        );
    }

    fn refuse_query(
        &mut self,
        context: &mut Context,
        links: &Links,
        parent: Parent,
        query_id: QueryId,
    ) {
        let result = QueryResult { is_partial: true, ..QueryResult::default() };
        self.send_result(context, links, parent, query_id, result, true);
    }

    fn join_query(
        &mut self,
        context: &mut Context,
        links: &Links,
        parent: Parent,
        query_id: QueryId,
        mut request: QueryRequest,
        hop_count: u8,
    ) {
        let now = context.now;
        let is_search = request.scope == QueryScope::Search;
        let needs_every_row = is_search || request.scope == QueryScope::EveryNode;
        let max_size = if is_search { MAX_SEARCH_QUESTION_SIZE } else { MAX_QUESTION_SIZE };
        let is_admitted = request.question.len() <= max_size
            && hop_count < MAX_HOP_COUNT
            && self.has_capacity(request.account_id)
            && self.relay_limiter.take_token(&RELAY_RATE, request.account_id, now);
        if !is_admitted {
            return self.refuse_query(context, links, parent, query_id);
        }
        self.seen_ids.insert(query_id);
        self.seen_expiries.push_back((now + SEEN_ID_RETENTION, query_id));

        let is_origin = !matches!(parent, Parent::Link(_));
        let mut other_links = links.iter().filter(|(id, _)| Parent::Link(**id) != parent);
        let (targets, awaits_own_row): (Vec<LinkId>, bool) = match &mut request.scope {
            QueryScope::AnyPeer if !is_origin => (Vec::new(), true),
            QueryScope::Route(route) => match route.pop() {
                Some(node_id) => {
                    match other_links.find(|(_, link)| link.get_peer().node_id == node_id) {
                        Some((id, _)) => (vec![*id], false),
                        None => return self.refuse_query(context, links, parent, query_id),
                    }
                }
                None => (Vec::new(), true),
            },
            _ => {
                let link_ids = other_links.map(|(id, _)| *id).collect();
                (link_ids, !is_origin || needs_every_row)
            }
        };
        let await_link =
            |link: &LinkId| (*link, AwaitedLink { last_message: now, is_child: false });
        let query = Query {
            parent,
            account_id: request.account_id,
            needs_every_row,
            deadline: now + request.timeout.min(MAX_QUERY_TIMEOUT),
            awaits_own_row,
            awaited_links: targets.iter().map(await_link).collect(),
            unsent: QueryResult::default(),
            answer_size: 0,
            next_keep_alive: now + KEEP_ALIVE_INTERVAL,
        };
        self.active.insert(query_id, query);
        if !is_origin {
            self.send_result(context, links, parent, query_id, QueryResult::default(), false);
        }
        for link in targets {
            let (request, hop_count) = (request.clone(), hop_count + 1);
            context.retain_link(link);
            links.send_message(context, link, Message::Query { query_id, request, hop_count });
        }
        if is_search {
            let question = request.question;
            self.search_outputs.push_back(SearchOutput::Question { query_id, question });
        } else if awaits_own_row {
            context.emit_effect(Effect::AnswerQuery { query_id, question: request.question });
        }
        self.advance_query(context, links, query_id);
    }

    pub fn handle_own_answer(
        &mut self,
        context: &mut Context,
        links: &Links,
        node_id: Hash,
        query_id: QueryId,
        value: Option<Vec<u8>>,
    ) {
        let Some(query) = self.active.get_mut(&query_id) else { return };
        let rows = value.map(|value| QueryRow { node_id, value }).into_iter().collect();
        query.awaits_own_row = false;
        query.add_rows(QueryResult { rows, ..QueryResult::default() });
        self.advance_query(context, links, query_id);
    }

    pub fn handle_query_answer(
        &mut self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        query_id: QueryId,
        mut result: QueryResult,
        is_final: bool,
    ) {
        let Some(query) = self.active.get_mut(&query_id) else { return };
        context.retain_link(link);
        if is_final {
            query.awaited_links.remove(&link);
        } else {
            // This also takes back a link that timed out too early.
            query
                .awaited_links
                .insert(link, AwaitedLink { last_message: context.now, is_child: true });
        }
        if !query.needs_every_row {
            result.route.extend(links.get_link(link).map(|link| link.get_peer().node_id));
        }
        query.add_rows(result);
        self.advance_query(context, links, query_id);
    }

    fn advance_query(&mut self, context: &mut Context, links: &Links, query_id: QueryId) {
        if self.active.get(&query_id).is_some_and(Query::is_finished)
            && let Some(query) = self.active.remove(&query_id)
        {
            self.send_result(context, links, query.parent, query_id, query.unsent, true);
        }
    }

    fn send_result(
        &mut self,
        context: &mut Context,
        links: &Links,
        parent: Parent,
        query_id: QueryId,
        mut result: QueryResult,
        is_final: bool,
    ) {
        match parent {
            Parent::Link(link) => {
                context.retain_link(link);
                links.send_message(
                    context,
                    link,
                    Message::QueryAnswer { query_id, result, is_final },
                );
            }
            Parent::Search => self
                .search_outputs
                .push_back(SearchOutput::Finished { query_id, rows: result.rows }),
            Parent::Driver(request_id) => {
                // Clones share a node id, so only equal rows are duplicates.
                result.rows.sort_by(|left, right| {
                    (left.node_id, &left.value).cmp(&(right.node_id, &right.value))
                });
                result.rows.dedup();
                context.emit_effect(Effect::QueryFinished { request_id, result });
            }
        }
    }

    pub fn handle_tick(&mut self, context: &mut Context, links: &Links) {
        let now = context.now;
        while let Some((_, id)) = self.seen_expiries.pop_front_if(|(expiry, _)| *expiry <= now) {
            self.seen_ids.remove(&id);
        }
        for (query_id, mut query) in std::mem::take(&mut self.active) {
            query.awaited_links.retain(|link, awaited| {
                let timeout = SILENCE_TIMEOUT + 2 * links.get_round_trip(*link);
                let is_alive = links.is_open(*link) && now <= awaited.last_message + timeout;
                query.unsent.is_partial |= !is_alive && awaited.is_child;
                is_alive
            });
            if query.is_finished() || now >= query.deadline {
                query.unsent.is_partial |= !query.is_finished();
                self.send_result(context, links, query.parent, query_id, query.unsent, true);
                continue;
            }
            let is_due = !query.unsent.rows.is_empty() || now >= query.next_keep_alive;
            if is_due && matches!(query.parent, Parent::Link(_)) {
                query.next_keep_alive = now + KEEP_ALIVE_INTERVAL;
                self.send_result(
                    context,
                    links,
                    query.parent,
                    query_id,
                    std::mem::take(&mut query.unsent),
                    false,
                );
            }
            self.active.insert(query_id, query);
        }
    }
}
