//! Checks a history against `docs/internals/promises.md`.

mod channels;
mod convergence;
mod errors;
mod governance;
mod guarded_writes;
mod pins;
mod predecessors;
mod registers;
mod retention;
mod retractions;
mod slots;
#[cfg(test)]
pub(crate) mod tests;
mod versions;
mod writes;

use std::{
    collections::{BTreeSet, HashMap},
    fmt,
    sync::atomic::{AtomicU64, Ordering},
};

use anyhow::Result;
use clap::ValueEnum;
use mergemesh_types::{Contribution, Hash, Weight, derive_contribution_id};
use parking_lot::Mutex;
use serde::Serialize;

use crate::{
    clock::{FOREVER, Micros, SECOND},
    deltas::DeltaKey,
    faults::FaultIndex,
    history::History,
    oracle::Oracle,
    record::{Response, ShortHash, WriteKind},
    slots::timeline::SlotTimelines,
    timeline::{Timeline, build_timelines},
};

pub const CONVERGENCE_LIMIT: Micros = 60 * SECOND;
/// Time for a node to link with its peers again, or to use its disk again, after a fault.
const RECOVERY_MARGIN: Micros = 10 * SECOND;
const EXAMPLE_LIMIT: usize = 5;

/// `docs/internals/promises.md` maps each promise to these checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Check {
    NoLostWrite,
    ThreeReplicas,
    TwoRegions,
    ReplicaHoldsPayload,
    RefusedWriteInvisible,
    PromptRefusal,
    DocumentedResponse,
    OneModelPerDigest,
    DownloadMatchesHash,
    DigestMatchesSet,
    ReferenceFold,
    PublishedWithPayload,
    OrderedVersions,
    RetractionIsFinal,
    RemovalNeedsRetraction,
    Convergence,
    NoCrash,
    CompleteHistory,
    NoLostPin,
    UnpinIsFinal,
    PullMatchesVersion,
    DigestIsFound,
    RetractionsAreNamed,
    OnePerSlot,
    NoGap,
    StagedIsInvisible,
    WriteOrder,
    PushBeatsRollback,
    AtomicRollback,
    InactiveIsKept,
    ReplacedIsRetained,
    ChannelResolves,
    PolicyIsEnforced,
    TeamWriteIsExact,
    ForkIsWhole,
}

#[derive(Debug, Serialize)]
pub struct CheckResult {
    pub check: Check,
    /// How many cases the history gave this check.
    pub case_count: u64,
    pub violation_count: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Serialize)]
#[serde(transparent)]
pub struct Verdict(pub Vec<CheckResult>);

impl Verdict {
    pub fn count_violations(&self) -> u64 {
        self.0.iter().map(|result| result.violation_count).sum()
    }

    pub fn list_failed_checks(&self) -> Vec<Check> {
        let failed = self.0.iter().filter(|result| result.violation_count > 0);
        failed.map(|result| result.check).collect()
    }

    pub fn count_cases(&self, check: Check) -> u64 {
        self.0[check as usize].case_count
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for CheckResult { check, case_count, violation_count, examples } in &self.0 {
            let name = check.to_possible_value().expect("no check is skipped");
            let name = name.get_name();
            writeln!(formatter, "{name:<26}{case_count:>9} cases {violation_count:>6} violations")?;
            examples.iter().try_for_each(|example| writeln!(formatter, "    {example}"))?;
        }
        Ok(())
    }
}

/// The earliest requests of one kind for one contribution. A time is [`FOREVER`] if there is none.
#[derive(Clone, Copy)]
struct WriteTimes {
    /// The start of the first request that may have taken effect.
    first_start: Micros,
    first_acknowledgement: Micros,
}

struct ContributionHistory {
    contribution: Contribution,
    delta: DeltaKey,
    push: WriteTimes,
    retraction: WriteTimes,
    /// Each with its time.
    push_acknowledgements: Vec<(Response, Micros)>,
    /// Indexes in [`History::writes`].
    retraction_acknowledgements: Vec<usize>,
}

#[derive(Default)]
struct Tally {
    case_count: AtomicU64,
    violations: Mutex<(u64, Vec<String>)>,
}

struct Checker<'a> {
    history: &'a History,
    oracle: Oracle,
    faults: FaultIndex,
    timelines: Vec<Timeline>,
    slots: SlotTimelines,
    /// The earliest time at which each contribution of a slot may have become `replaced`.
    replacement_times: HashMap<ShortHash, Micros>,
    contributions: HashMap<ShortHash, ContributionHistory>,
    /// More than one node has an id if a data directory was cloned.
    nodes_by_id: HashMap<ShortHash, BTreeSet<usize>>,
    /// The nodes that share an id. An acknowledgement does not say which of them is the replica.
    clones: BTreeSet<usize>,
    /// The largest error of a comparison between the times of two machines.
    tolerance: Micros,
    tallies: Vec<Tally>,
}

/// Runs every check. An error means that the checks could not run, not that one failed.
pub fn check_history(history: &History) -> Result<Verdict> {
    run_checks(history, true)
}

/// Like [`check_history`], but [`Check::ReferenceFold`] has no case unless `should_fold`.
pub fn run_checks(history: &History, should_fold: bool) -> Result<Verdict> {
    let mut nodes_by_id: HashMap<_, BTreeSet<_>> = HashMap::new();
    for (index, node) in history.nodes.iter().enumerate() {
        for &id in node.samples.iter().map(|sample| &sample.node_id).chain(&node.discovered_ids) {
            nodes_by_id.entry(id).or_default().insert(index);
        }
    }
    let clones = nodes_by_id.values().filter(|nodes| nodes.len() > 1).flatten().copied().collect();
    let mut checker = Checker {
        history,
        oracle: Oracle::new(&history.run.workload, history.spec_version)?,
        faults: history.build_fault_index(),
        timelines: build_timelines(history),
        slots: SlotTimelines::new(history),
        replacement_times: HashMap::new(),
        contributions: index_contributions(history),
        nodes_by_id,
        clones,
        tolerance: 2 * history.clock_error,
        tallies: Check::value_variants().iter().map(|_| Tally::default()).collect(),
    };
    let registers = checker.build_slot_registers();
    checker.replacement_times = checker.index_replacements(&registers);
    checker.check_writes();
    checker.check_guarded_writes(&registers);
    checker.check_slots(&registers);
    checker.check_lost_conflicts(&registers);
    checker.check_listings();
    checker.check_channels();
    checker.check_governance();
    checker.check_versions();
    checker.check_retractions();
    checker.check_pins();
    checker.check_final_state(should_fold)?;
    let results =
        checker.tallies.into_iter().zip(Check::value_variants()).map(|(tally, &check)| {
            let (violation_count, examples) = tally.violations.into_inner();
            CheckResult {
                check,
                case_count: tally.case_count.into_inner(),
                violation_count,
                examples,
            }
        });
    Ok(Verdict(results.collect()))
}

impl WriteTimes {
    const NONE: Self = Self { first_start: FOREVER, first_acknowledgement: FOREVER };

    fn add_request(&mut self, response: &Response, start: Micros, end: Micros) {
        if response.may_take_effect() {
            self.first_start = self.first_start.min(start);
        }
        if response.is_acknowledged() {
            self.first_acknowledgement = self.first_acknowledgement.min(end);
        }
    }
}

impl ContributionHistory {
    fn add_push(&mut self, response: &Response, start: Micros, end: Micros) {
        self.push.add_request(response, start, end);
        if response.is_acknowledged() {
            self.push_acknowledgements.push((response.clone(), end));
        }
    }
}

fn get_or_insert_contribution(
    contributions: &mut HashMap<ShortHash, ContributionHistory>,
    (delta, weight): (DeltaKey, Weight),
    payload_hash: Hash,
    revision: u32,
) -> &mut ContributionHistory {
    let contribution_id = derive_contribution_id(&payload_hash, revision);
    contributions.entry(contribution_id.into()).or_insert(ContributionHistory {
        contribution: Contribution { contribution_id, payload_hash, weight },
        delta,
        push: WriteTimes::NONE,
        retraction: WriteTimes::NONE,
        push_acknowledgements: Vec::new(),
        retraction_acknowledgements: Vec::new(),
    })
}

fn index_contributions(history: &History) -> HashMap<ShortHash, ContributionHistory> {
    let mut contributions = HashMap::new();
    let add_weight = |delta| (delta, history.run.workload.get_weight(delta));
    for (index, write) in history.writes.iter().enumerate() {
        let entry = get_or_insert_contribution(
            &mut contributions,
            add_weight(write.delta),
            write.payload_hash,
            write.revision,
        );
        if write.kind == WriteKind::Push {
            entry.add_push(&write.response, write.time, write.get_end());
        } else {
            entry.retraction.add_request(&write.response, write.time, write.get_end());
            entry.retraction_acknowledgements.extend(write.is_acknowledged().then_some(index));
        }
    }
    for write in &history.guarded_writes {
        let Some(delta) = write.action.get_upload() else { continue };
        let entry = get_or_insert_contribution(
            &mut contributions,
            add_weight(delta.get_key()),
            delta.payload_hash,
            0,
        );
        entry.add_push(&write.response, write.time, write.get_end());
    }
    contributions
}

impl Checker<'_> {
    /// Counts one case of `check`, which is a violation unless `is_satisfied`.
    fn require(&self, check: Check, is_satisfied: bool, describe: impl FnOnce() -> String) {
        let tally = &self.tallies[check as usize];
        tally.case_count.fetch_add(1, Ordering::Relaxed);
        if !is_satisfied {
            let (count, examples) = &mut *tally.violations.lock();
            *count += 1;
            if examples.len() < EXAMPLE_LIMIT {
                examples.push(describe());
            }
        }
    }

    /// Returns true if a request of `kind` that may have taken effect started before `time`.
    fn was_requested(&self, kind: WriteKind, contribution_id: ShortHash, time: Micros) -> bool {
        self.contributions.get(&contribution_id).is_some_and(|entry| {
            let times = if kind == WriteKind::Push { entry.push } else { entry.retraction };
            times.first_start <= time + self.tolerance
        })
    }

    fn get_push_acknowledgements(&self, contribution_id: ShortHash) -> &[(Response, Micros)] {
        self.contributions.get(&contribution_id).map_or(&[], |entry| &entry.push_acknowledgements)
    }

    fn find_nodes(&self, node_id: &ShortHash) -> impl Iterator<Item = usize> {
        self.nodes_by_id.get(node_id).into_iter().flatten().copied()
    }

    /// Lists the nodes that `response` names as replicas, except for clones.
    fn list_replica_nodes(&self, response: &Response) -> impl Iterator<Item = usize> {
        let replicas = match response {
            Response::Acknowledged { replicas, .. } => &replicas[..],
            _ => &[],
        };
        replicas
            .iter()
            .flat_map(|id| self.find_nodes(id))
            .filter(|node| !self.clones.contains(node))
    }

    fn list_survivors(&self) -> impl Iterator<Item = usize> {
        (0..self.history.nodes.len()).filter(|&node| self.faults.is_survivor(node))
    }
}

/// Formats a time as Unix seconds, to be compared with logs.
fn format_time(time: Micros) -> String {
    format!("{:.3}", crate::clock::to_seconds(time))
}
