//! Queries on a fixed graph like the overlay's: 4 rings in each of 4 regions, and links between
//! members of equal rank, with round trips of 2 ms and 200 ms.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use mergemesh_types::Hash;
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus, seq::SliceRandom};

use super::{
    Queries,
    tuning::{MAX_QUERY_TIMEOUT, ORIGIN_RATE, SEEN_ID_RETENTION},
};
use crate::{
    Effect, Identity, LinkId, Message, Now, QueryRequest, QueryResult, QueryScope,
    context::Context,
    peers::{Links, Peers},
    test_support::create_context,
};

const REGION_COUNT: usize = 4;
const TICK_MS: u64 = 50;

struct Node {
    context: Context,
    peers: Peers,
    queries: Queries,
}

struct Network {
    nodes: Vec<Node>,
    /// (arrival time, send order) to (source, target, message).
    in_flight: BTreeMap<(u64, usize), (usize, usize, Message)>,
    now_ms: u64,
    paused: BTreeSet<usize>,
    isolated_region: Option<usize>,
    /// The size of each node's answer, if it has one.
    get_answer_size: fn(usize) -> Option<usize>,
    message_count: usize,
    byte_count: usize,
    results: Vec<QueryResult>,
    /// The last result of each account.
    results_by_account: BTreeMap<u64, QueryResult>,
}

fn create_identity(index: usize) -> Identity {
    Identity {
        node_id: Hash::hash_bytes(&index.to_le_bytes()),
        address: format!("node-{index}:1").into(),
        region: format!("region-{}", index % REGION_COUNT).into(),
    }
}

fn get_link(peer_index: usize) -> LinkId {
    LinkId(peer_index as u64 + 1)
}

impl Network {
    fn new(node_count: usize, get_answer_size: fn(usize) -> Option<usize>) -> Self {
        let create_node = |index| Node {
            context: Context::new(index as u64, Now::default()),
            peers: Peers::new(&create_identity(index), Vec::new(), Vec::new(), Now::default()),
            queries: Queries::default(),
        };
        let mut nodes: Vec<_> = (0..node_count).map(create_node).collect();
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut edges = BTreeSet::new();
        for region in (0..REGION_COUNT).cycle().take(4 * REGION_COUNT) {
            let mut ring: Vec<_> = (region..node_count).step_by(REGION_COUNT).collect();
            ring.shuffle(&mut rng);
            edges.extend(ring.iter().copied().zip(ring.iter().copied().cycle().skip(1)));
        }
        for index in 0..node_count {
            edges.extend((index - index % REGION_COUNT..index).map(|peer| (peer, index)));
        }
        for (index, peer) in edges.into_iter().flat_map(|(from, to)| [(from, to), (to, from)]) {
            nodes[index].peers.open_link(
                &mut create_context(),
                get_link(peer),
                create_identity(peer),
                None,
            );
        }
        Self {
            nodes,
            in_flight: BTreeMap::new(),
            now_ms: 0,
            paused: BTreeSet::new(),
            isolated_region: None,
            get_answer_size,
            message_count: 0,
            byte_count: 0,
            results: Vec::new(),
            results_by_account: BTreeMap::new(),
        }
    }

    fn run_node(&mut self, index: usize, action: impl FnOnce(&mut Queries, &mut Context, &Links)) {
        if self.paused.contains(&index) {
            return;
        }
        let Node { context, peers, queries } = &mut self.nodes[index];
        let links = peers.get_links();
        context.now = Duration::from_millis(self.now_ms);
        action(queries, context, links);
        while let Some(effect) = context.poll_effect() {
            match effect {
                Effect::Send { link, message } => {
                    let target = link.0 as usize - 1;
                    let regions = [index % REGION_COUNT, target % REGION_COUNT];
                    let is_remote = regions[0] != regions[1];
                    self.message_count += 1;
                    self.byte_count += postcard::to_stdvec(&message).unwrap().len();
                    if !(is_remote
                        && self.isolated_region.is_some_and(|cut| regions.contains(&cut)))
                    {
                        let arrival = self.now_ms + if is_remote { 100 } else { 1 };
                        self.in_flight
                            .insert((arrival, self.message_count), (index, target, message));
                    }
                }
                Effect::AnswerQuery { query_id, .. } => {
                    let value = (self.get_answer_size)(index).map(|size| vec![0; size]);
                    queries.handle_own_answer(
                        context,
                        links,
                        peers.get_identity().node_id,
                        query_id,
                        value,
                    );
                }
                Effect::QueryFinished { request_id: account_id, result } => {
                    self.results_by_account.insert(account_id, result.clone());
                    self.results.push(result);
                }
                _ => {}
            }
        }
    }

    fn advance_one_millisecond(&mut self) {
        self.now_ms += 1;
        while let Some(entry) = self.in_flight.first_entry().filter(|e| e.key().0 <= self.now_ms) {
            let (source, target, message) = entry.remove();
            self.run_node(target, |queries, context, links| match message {
                Message::Query { query_id, request, hop_count } => {
                    queries.handle_query(
                        context,
                        links,
                        get_link(source),
                        query_id,
                        request,
                        hop_count,
                    );
                }
                Message::QueryAnswer { query_id, result, is_final } => {
                    queries.handle_query_answer(
                        context,
                        links,
                        get_link(source),
                        query_id,
                        result,
                        is_final,
                    );
                }
                other => panic!("unexpected message {other:?}"),
            });
        }
        for index in ((self.now_ms % TICK_MS) as usize..self.nodes.len()).step_by(TICK_MS as usize)
        {
            self.run_node(index, Queries::handle_tick);
        }
    }

    fn start_query(&mut self, scope: QueryScope) {
        self.start_account_query(0, 0, scope);
    }

    fn start_account_query(&mut self, index: usize, account_id: u64, scope: QueryScope) {
        let (question, timeout) = (vec![0; 70], MAX_QUERY_TIMEOUT);
        let request = QueryRequest { scope, question, timeout, account_id };
        self.run_node(index, |queries, context, links| {
            queries.start_query(context, links, account_id, request)
        });
    }

    /// Returns the result and the simulated milliseconds until it.
    fn wait_for_result(&mut self) -> (QueryResult, u64) {
        let start_ms = self.now_ms;
        while self.results.is_empty() {
            self.advance_one_millisecond();
        }
        let (result, duration_ms) = (self.results.remove(0), self.now_ms - start_ms);
        let Self { message_count, byte_count, .. } = self;
        let row_count = result.rows.len();
        println!(
            "{row_count} rows, {duration_ms} ms, {message_count} messages, {byte_count} bytes"
        );
        (result, duration_ms)
    }

    fn run_query(&mut self, scope: QueryScope) -> (QueryResult, u64) {
        self.start_query(scope);
        self.wait_for_result()
    }
}

#[test]
fn collects_one_row_from_each_of_1000_nodes_and_then_holds_no_state() {
    let mut network = Network::new(1000, |_| Some(200));
    let (result, duration_ms) = network.run_query(QueryScope::EveryNode);
    assert_eq!((result.rows.len(), result.is_partial), (1000, false));
    assert!(duration_ms < 500 && network.message_count < 20_000);

    let message_count = network.message_count;
    (0..SEEN_ID_RETENTION.as_millis() + 100).for_each(|_| network.advance_one_millisecond());
    assert_eq!(network.message_count, message_count);
    let is_idle = |node: &Node| !node.queries.is_busy() && node.queries.seen_ids.is_empty();
    assert!(network.nodes.iter().all(is_idle));
}

#[test]
fn collects_the_reachable_rows_despite_paused_nodes_and_a_partition() {
    let mut network = Network::new(1000, |_| Some(200));
    network.paused = (1..1000).filter(|index| index % 19 == 0).collect();
    network.isolated_region = Some(3);
    let (result, duration_ms) = network.run_query(QueryScope::EveryNode);
    let is_reachable = |index: &usize| index % REGION_COUNT != 3 && !network.paused.contains(index);
    let expected: BTreeSet<_> =
        (0..1000).filter(is_reachable).map(|index| create_identity(index).node_id).collect();
    assert_eq!(result.rows.iter().map(|row| row.node_id).collect::<BTreeSet<_>>(), expected);
    assert!(!result.is_partial && duration_ms < 2000);
}

#[test]
fn reports_a_partial_result_if_a_parent_is_paused_during_the_query() {
    let mut network = Network::new(1000, |_| Some(1));
    network.start_query(QueryScope::EveryNode);
    (0..101).for_each(|_| network.advance_one_millisecond());
    network.paused.insert(1);
    let (result, duration_ms) = network.wait_for_result();
    assert!(result.is_partial && result.rows.len() < 999 && duration_ms < 2000);
    assert_eq!(network.run_query(QueryScope::EveryNode).0.rows.len(), 999);
}

#[test]
fn finds_a_single_holder_and_reaches_it_again_without_a_flood() {
    let mut network = Network::new(1000, |index| (index == 777).then_some(8));
    assert_eq!(network.run_query(QueryScope::AnyPeer).0, QueryResult::default());
    assert!(network.message_count < 50);
    let (found, _) = network.run_query(QueryScope::AnyNode);
    assert_eq!(found.rows[0].node_id, create_identity(777).node_id);
    (0..1000).for_each(|_| network.advance_one_millisecond());

    network.message_count = 0;
    let (routed, _) = network.run_query(QueryScope::Route(found.route.clone()));
    assert_eq!((routed.rows, network.message_count), (found.rows, 3 * found.route.len()));
    assert!(network.run_query(QueryScope::Route(vec![Hash::default()])).0.is_partial);
}

#[test]
fn returns_one_row_if_every_node_has_one_and_none_if_no_node_has() {
    assert_eq!(Network::new(40, |_| Some(8)).run_query(QueryScope::AnyNode).0.rows.len(), 1);
    assert_eq!(Network::new(40, |_| None).run_query(QueryScope::AnyNode).0, QueryResult::default());
}

#[test]
fn bounds_the_answer_size_and_the_rate_of_floods() {
    let (result, _) = Network::new(40, |_| Some(1 << 20)).run_query(QueryScope::EveryNode);
    assert_eq!((result.rows.len(), result.is_partial), (2, true));

    let mut network = Network::new(40, |_| Some(1));
    (0..ORIGIN_RATE.burst_count + 5).for_each(|_| network.start_query(QueryScope::EveryNode));
    assert_eq!(network.results, vec![QueryResult { is_partial: true, ..Default::default() }; 5]);
    (0..1000).for_each(|_| network.advance_one_millisecond());
    let complete = network.results.iter().filter(|result| result.rows.len() == 40);
    assert_eq!(complete.count(), ORIGIN_RATE.burst_count as usize);
}

#[test]
fn answers_an_account_while_another_floods_from_many_nodes() {
    let mut network = Network::new(12, |_| Some(1));
    for index in (0..12).cycle().take(1200) {
        network.start_account_query(index, 1, QueryScope::EveryNode);
    }
    assert!(network.results.iter().any(|result| result.is_partial));
    network.start_account_query(0, 2, QueryScope::EveryNode);
    (0..1000).for_each(|_| network.advance_one_millisecond());
    let result = &network.results_by_account[&2];
    assert_eq!((result.rows.len(), result.is_partial), (12, false));
}
