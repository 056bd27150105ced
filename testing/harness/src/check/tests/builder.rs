//! Builds a correct history, to which each test adds its violation.

use super::*;
use crate::history::NodeHistory;

pub const START: Micros = 1000 * SECOND;

/// Builds histories of 4 nodes in 2 regions. Times are in seconds from [`START`].
pub struct Builder {
    pub history: History,
    pub(super) oracle: Oracle,
    pub(super) contributions: Vec<Contribution>,
    pub(super) sets: Vec<Vec<u32>>,
}

pub(super) fn convert_time(seconds: f64) -> Micros {
    START + (seconds * 1e6).round() as Micros
}

pub(super) fn get_delta_key(delta: u32) -> DeltaKey {
    if delta < 3 { DeltaKey::Full(delta) } else { DeltaKey::Slot(delta / 3 - 1, delta % 3) }
}

pub(super) fn get_node_id(node: usize) -> ShortHash {
    ShortHash((node as u64).to_be_bytes())
}

pub fn build_acknowledgement(nodes: &[usize]) -> Response {
    Response::Acknowledged {
        replicas: nodes.iter().map(|&node| get_node_id(node)).collect(),
        is_duplicate: false,
    }
}

pub fn build_error(status: u16, code: &str) -> Response {
    Response::Error { status, code: code.into(), message: String::new() }
}

pub(super) fn insert_in_order<T>(list: &mut Vec<Timed<T>>, seconds: f64, value: T) {
    list.push(Timed { time: convert_time(seconds), value });
    list.sort_by_key(|entry| entry.time);
}

impl Builder {
    /// Deltas 0 and 1 are pushed at 1 s and 2 s, and delta 0 is retracted at 10 s. Node n serves
    /// each write after 0.2 + n / 10 s.
    pub fn new() -> Self {
        let workload =
            Workload { seed: 1, delta_size: 1024, tensor_count: 4, ..Workload::default() };
        let generator = DeltaGenerator::new(&workload).unwrap();
        let contributions = (0..9).map(get_delta_key).map(|delta| {
            let payload_hash = hash_payload(&generator.generate_delta(delta)).unwrap();
            let contribution_id = derive_contribution_id(&payload_hash, 0);
            Contribution { contribution_id, payload_hash, weight: delta.get_weight() }
        });
        let regions = ["east", "west", "east", "west"].map(String::from).to_vec();
        let mut builder = Self {
            oracle: Oracle::new(&workload, mergemesh_merge::SPEC_VERSION).unwrap(),
            history: History::new(RunInfo { workload, regions, nodes_per_machine: 1 }),
            contributions: contributions.collect(),
            sets: vec![Vec::new(); 4],
        };
        builder.history.load_start = Some(START);
        for node in 0..4 {
            builder.publish_snapshot(node, 0.0, &[]);
            for seconds in [0.0, 200.0] {
                let sample = Sample { node_id: get_node_id(node), ..Sample::default() };
                insert_in_order(&mut builder.history.nodes[node].samples, seconds, sample);
            }
        }
        for (kind, delta, seconds, set) in [
            (WriteKind::Push, 0, 1.0, &[0][..]),
            (WriteKind::Push, 1, 2.0, &[0, 1]),
            (WriteKind::Retraction, 0, 10.0, &[1]),
        ] {
            builder.add_write(kind, delta, seconds, build_acknowledgement(&[0, 1, 2]));
            (0..4).for_each(|node| builder.publish(node, seconds + 0.2 + node as f64 / 10.0, set));
        }
        builder
    }

    pub(super) fn get_id(&self, delta: u32) -> ShortHash {
        self.contributions[delta as usize].contribution_id.into()
    }

    pub(super) fn compute_hashes(&self, set: &[u32]) -> (Hash, Hash) {
        let members =
            set.iter().map(|&delta| (self.contributions[delta as usize], get_delta_key(delta)));
        let digest =
            self.oracle.compute_set_digest(members.clone().map(|member| member.0).collect());
        (digest, self.oracle.compute_model_hash(members.collect()).unwrap())
    }

    /// Adds a request through node 0 that takes 0.1 s.
    pub fn add_write(&mut self, kind: WriteKind, delta: u32, seconds: f64, response: Response) {
        let write = Write {
            kind,
            operation: self.history.writes.len() as u32,
            node: 0,
            delta: get_delta_key(delta),
            payload_hash: self.contributions[delta as usize].payload_hash,
            revision: 0,
            body_size: if kind == WriteKind::Push { 1024 } else { 0 },
            lag: 0,
            send_duration: 0,
            duration: SECOND / 10,
            response,
        };
        insert_in_order(&mut self.history.writes, seconds, write);
    }

    pub fn publish(&mut self, node: usize, seconds: f64, set: &[u32]) {
        let previous = std::mem::replace(&mut self.sets[node], set.to_vec());
        let subtract = |left: &[u32], right: &[u32]| {
            left.iter()
                .filter(|delta| !right.contains(delta))
                .map(|&delta| self.get_id(delta))
                .collect()
        };
        let (set_digest, model_hash) = self.compute_hashes(set);
        let version = Version {
            set_digest: set_digest.into(),
            model_hash: model_hash.into(),
            sequence: self.history.nodes[node].versions.len() as u64,
            is_snapshot: false,
            added: subtract(set, &previous),
            removed: subtract(&previous, set),
        };
        insert_in_order(&mut self.history.nodes[node].versions, seconds, version);
    }

    pub fn publish_everywhere(&mut self, seconds: f64, set: &[u32]) {
        (0..4).for_each(|node| self.publish(node, seconds, set));
    }

    pub fn publish_snapshot(&mut self, node: usize, seconds: f64, set: &[u32]) {
        self.sets[node].clear();
        self.publish(node, seconds, set);
        self.get_last_version(node).is_snapshot = true;
    }

    pub(super) fn get_last_version(&mut self, node: usize) -> &mut Version {
        &mut self.history.nodes[node].versions.last_mut().unwrap().value
    }

    /// Makes `node` keep serving the retracted delta 0.
    pub fn remove_last_version(&mut self, node: usize) {
        self.history.nodes[node].versions.pop();
        self.sets[node] = vec![0, 1];
    }

    pub fn add_fault(&mut self, start: f64, end: f64, kind: FaultKind) {
        let end = if end.is_finite() { convert_time(end) } else { FOREVER };
        self.history.faults.push(Fault { start: convert_time(start), end, kind });
    }

    /// Explains a refusal or an unknown outcome of a request that node 0 gets at `seconds`.
    pub fn degrade_entry_node(&mut self, seconds: f64) {
        self.add_fault(seconds, seconds + 0.1, FaultKind::Degraded(0, Degradation::Network));
    }

    /// Removes what the observer of `node` recorded, and keeps only the id that a client saw.
    pub fn remove_observations(&mut self, node: usize) {
        let discovered_ids = vec![get_node_id(node)];
        self.history.nodes[node] = NodeHistory { discovered_ids, ..NodeHistory::default() };
    }

    pub(super) fn add_download(&mut self, node: usize, seconds: f64, set: &[u32]) {
        let (set_digest, hash) = self.compute_hashes(set);
        let download =
            Download { node, duration: 0, set_digest, announced_hash: hash, computed_hash: hash };
        insert_in_order(&mut self.history.downloads, seconds, download);
    }

    pub(super) fn add_payload_probe(
        &mut self,
        delta: u32,
        seconds: f64,
        reason: ProbeReason,
        is_present: bool,
    ) {
        let probe = PayloadProbe {
            node: 1,
            contribution_id: self.get_id(delta),
            reason,
            duration: 0,
            is_present,
        };
        insert_in_order(&mut self.history.payload_probes, seconds, probe);
    }

    pub(super) fn add_sequence_probe(&mut self, node: usize, sequence: u64) {
        let probe = SequenceProbe { node, contribution_id: self.get_id(0), sequence };
        insert_in_order(&mut self.history.sequence_probes, 10.1, probe);
    }

    /// Adds each node's final download and listing.
    pub fn finish(mut self) -> History {
        (0..4).for_each(|node| self.add_download(node, 200.0, &self.sets[node].clone()));
        self.add_listings();
        self.history
    }
}
