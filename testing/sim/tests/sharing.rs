//! Shared merges under the faults that concern them, and evidence that their checks can fail.

use std::{ops::Range, time::Duration};

use clap::{Args, Command, FromArgMatches};
use mergemesh_sim::{
    Check, Defect, Fault, GroupReport, ProposerFault, Scenario, SharedFleetSettings, Sharing,
    SharingReport, SlowResource, TrainingReport, TrainingSettings, WriteGroup,
    measure_shared_fleet, measure_training, run_scenario,
};
use rayon::prelude::*;

const MERGE_TIME: Duration = Duration::from_millis(300);

/// All nodes are in one region, so every partition divides a cell.
fn create_scenario(seed: u64, faults: &[Fault]) -> Scenario {
    Scenario {
        node_count: 7,
        region_count: 1,
        history_size: 0,
        duration: Duration::from_secs(60),
        mean_write_gap: Duration::from_millis(700),
        merge_time: MERGE_TIME,
        sharing: Some(Sharing::generate_from_seed(seed, MERGE_TIME)),
        max_payload_size: 600_000,
        mean_fault_gap: Duration::from_secs(4),
        faults: faults.to_vec(),
        ..Scenario::generate_from_seed(seed)
    }
}

/// Returns the sum of a count over several runs, all of which keep every promise.
fn run_seeds(faults: &[Fault]) -> impl Fn(&dyn Fn(&SharingReport) -> u64) -> u64 + use<> {
    run_seed_range(0..6, faults)
}

fn run_seed_range(
    seeds: Range<u64>,
    faults: &[Fault],
) -> impl Fn(&dyn Fn(&SharingReport) -> u64) -> u64 + use<> {
    let run_seed = |seed| {
        let result = run_scenario(create_scenario(seed, faults), None);
        result.unwrap_or_else(|violation| panic!("{faults:?}, seed {seed}: {violation}")).sharing
    };
    let reports: Vec<_> = seeds.into_par_iter().map(run_seed).collect();
    move |select| reports.iter().map(select).sum()
}

#[test]
fn retractions_cancel_shared_merges() {
    let sum = run_seed_range(0..18, &[]);
    assert!(sum(&|report| report.merge_count) > 1500);
    assert!(sum(&|report| report.cancellation_count) > 30);
}

/// A job that retractions keep cancelling is finished first, while its peers delete their payloads.
#[test]
fn a_job_does_not_wait_for_owners_that_have_deleted_its_payloads() {
    (0..40).into_par_iter().for_each(|seed| {
        let merge_time = Duration::from_millis(2);
        let scenario = Scenario {
            region_count: 4,
            merge_time,
            sharing: Some(Sharing::generate_from_seed(seed, merge_time)),
            mean_write_gap: Duration::from_millis(300),
            ..create_scenario(seed, &[])
        };
        run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn an_owner_that_fails_during_a_version_is_replaced() {
    use Fault::*;
    for fault in [Kill, PowerLoss, Pause, SlowMerges, RandomPartition, OneWayPartition] {
        let sum = run_seeds(&[fault]);
        assert!(sum(&|report| report.owner_fault_counts.values().sum()) > 10, "{fault:?}");
        assert!(sum(&|report| report.late_owner_count) > 10, "{fault:?}");
    }
}

#[test]
fn a_node_that_computes_wrong_stripes_is_outvoted() {
    let sum = run_seeds(&[Fault::MiscomputingNode]);
    assert!(sum(&|report| report.outvoted_count) > 100);
}

/// Without its peers the node publishes its own wrong stripes, which no later patch applies to.
#[test]
fn a_node_recovers_from_a_wrong_reference_model() {
    let faults = [Fault::CorruptMergeCache, Fault::RandomPartition, Fault::LongPartition];
    // About 3 seeds in 10 have an invalid patch.
    let sum = run_seed_range(0..18, &faults);
    assert!(sum(&|report| report.fallback_count) > 30);
    assert!(sum(&|report| report.invalid_patch_count) > 0);
}

#[test]
fn the_oracle_reports_each_deliberate_defect_of_shared_merges() {
    let cases = [
        (Defect::ConfirmAnyStripeHash, Check::NoWrongStripe, "errors", Fault::MiscomputingNode),
        (Defect::FreezeSharedMergeClock, Check::SharedMergeEnds, "since", Fault::LongPartition),
        (Defect::KeepClosedSessions, Check::NoLeak, "stripe queues", Fault::RandomPartition),
    ];
    let is_unreported = |&(defect, check, text, fault): &(Defect, Check, &str, Fault)| {
        !(0..20).any(|seed| {
            let scenario = Scenario { defect: Some(defect), ..create_scenario(seed, &[fault]) };
            run_scenario(scenario, None).is_err_and(|violation| {
                violation.check == check && violation.message.contains(text)
            })
        })
    };
    let unreported: Vec<_> = cases.into_par_iter().filter(is_unreported).collect();
    assert_eq!(unreported, []);
}

#[test]
fn a_cell_computes_a_single_write_once_and_with_sums() {
    let settings =
        SharedFleetSettings { nodes: 8, rounds: 1, killed_percent: 0, power_loss: false, seed: 0 };
    let mut reports = Vec::new();
    measure_shared_fleet(&settings, None, |group, report| reports.push((group, report))).unwrap();
    let (group, report) = &reports[0];
    assert_eq!((*group, &report.set_counts[..]), (WriteGroup::Adapter, &[1][..]));
    let SharingReport { merge_count, stripe_count, cold_stripe_count, .. } = report.sharing;
    assert_eq!((merge_count, stripe_count, cold_stripe_count), (8, 2 * 64, 0));
}

const WRITE_COUNT: usize = 14;

/// Takes the arguments of `mergemesh-sim training`.
fn parse_training(arguments: &str) -> TrainingSettings {
    let command = TrainingSettings::augment_args(Command::new("training").no_binary_name(true));
    TrainingSettings::from_arg_matches(&command.get_matches_from(arguments.split(' '))).unwrap()
}

fn run_training(without_cuts: bool, proposer_fault: Option<ProposerFault>) -> GroupReport {
    let arguments = format!("--nodes 8 --writes {WRITE_COUNT} --seed 1");
    let settings = TrainingSettings { without_cuts, proposer_fault, ..parse_training(&arguments) };
    measure_training(&settings, None).unwrap_or_else(|violation| panic!("{violation}")).group
}

#[test]
fn with_cuts_a_cell_computes_at_most_one_set_for_each_write() {
    let count_sets = |without_cuts| run_training(without_cuts, None).set_counts[0];
    let (with_cuts, without_cuts) = rayon::join(|| count_sets(false), || count_sets(true));
    assert!(with_cuts <= WRITE_COUNT && with_cuts < without_cuts, "{with_cuts}, {without_cuts}");
}

/// Most of the delay is that of the proposer's stripes, which other members must compute without sums.
#[test]
fn a_dead_or_paused_proposer_costs_seconds() {
    use ProposerFault::*;
    let faults = [None, Some(Kill), Some(PowerLoss), Some(Pause)];
    let reports: Vec<_> = faults.par_iter().map(|fault| run_training(false, *fault)).collect();
    let max_time = *reports[0].fleet_times.last().unwrap() + Duration::from_secs(8);
    for (fault, report) in faults.iter().zip(&reports) {
        assert!(report.fleet_times.iter().all(|time| *time < max_time), "{fault:?}: {report}");
        assert!(report.set_counts[0] <= WRITE_COUNT + 2, "{fault:?}: {report}");
    }
}

/// The last of 14 nodes is in a region of two, and the last of 16 in one of five. The load is its first.
#[test]
fn a_link_that_is_not_yet_known_to_be_slow_delays_no_other_node() {
    [14, 16].into_par_iter().for_each(|nodes| {
        let [normal, slow] = [None, Some(SlowResource::Link)].map(|slow_resource| {
            let settings =
                TrainingSettings { slow_resource, nodes, ..parse_training("--writes 3") };
            measure_training(&settings, None).unwrap().group
        });
        let max_time = normal.fleet_times.last().unwrap().mul_f64(1.5);
        assert!(slow.fleet_times.last() < Some(&max_time), "{nodes} nodes: {normal}\n{slow}");
    });
}

/// Bounds a push on a faulty node. A pause takes 20 s, and a local merge 13 s at the full rate.
const MAX_FAULTY_TIME: Duration = Duration::from_secs(33);

/// The bound of the factor by which a fault slows the slowest push of the other nodes.
const MAX_DELAY_FACTOR: f64 = 1.2;
/// A looser bound, which also an expected failure must keep.
const MAX_KNOWN_DELAY_FACTOR: f64 = 1.7;

/// Returns the run with `fault_arguments`, and both runs as text if those make the other nodes' slowest
/// push [`MAX_DELAY_FACTOR`] times as slow.
fn measure_delay(load_arguments: &str, fault_arguments: &str) -> (TrainingReport, Option<String>) {
    let measure = |arguments: &str| measure_training(&parse_training(arguments), None).unwrap();
    let arguments = format!("{load_arguments} {fault_arguments}");
    let (normal, faulty) = rayon::join(|| measure(load_arguments), || measure(&arguments));
    assert!(faulty.max_retraction_time < Duration::from_secs(4), "{faulty}");
    assert!(faulty.faulty_times.last() < Some(&MAX_FAULTY_TIME), "{faulty}");
    let [normal_time, faulty_time] =
        [&normal, &faulty].map(|it| *it.group.fleet_times.last().unwrap());
    let factor = faulty_time.div_duration_f64(normal_time);
    let description = format!("{arguments}: {normal}\n{faulty}");
    assert!(factor < MAX_KNOWN_DELAY_FACTOR, "the factor is {factor}, with {description}");
    (faulty, (factor >= MAX_DELAY_FACTOR).then_some(description))
}

#[test]
fn a_slow_processor_delays_no_other_member_of_a_small_cell() {
    let (report, delay) =
        measure_delay("--nodes 7 --writes 8 --seed 1", "--slow-resource processor");
    assert_eq!(delay, None);
    assert_eq!(report.group.sharing.fallback_count, 0, "{report}");
}

/// Returns the arguments of a load whose faults last 20 s. Seed 1 has retractions, and seed 0 has none.
fn format_episode_load(seed: u64) -> String {
    format!("--writes 14 --without-retention --seed {seed} --slow-factor 5 --slow-seconds 20")
}

const SLOW_PROCESSORS: &str = "--slow-resource processor --slow-node-count 2";
const PAUSED_MEMBERS: &str = "--slow-resource process --slow-node-count 2";
const SLOW_LINK: &str = "--slow-resource link";

#[test]
fn slow_paused_or_lagging_members_merge_nothing_alone_and_delay_no_retraction() {
    [SLOW_PROCESSORS, PAUSED_MEMBERS, SLOW_LINK].into_par_iter().for_each(|fault| {
        let settings = parse_training(&format!("{} {fault}", format_episode_load(1)));
        let report = measure_training(&settings, None).unwrap();
        assert_eq!(report.group.sharing.fallback_count, 0, "{report}");
        let retraction_times = Duration::from_millis(1)..Duration::from_secs(4);
        assert!(retraction_times.contains(&report.max_retraction_time), "{report}");
        assert!(report.faulty_times.last() < Some(&MAX_FAULTY_TIME), "{report}");
    });
}

fn assert_others_are_not_delayed(seed: u64, fault_arguments: &str) {
    if let (_, Some(delay)) = measure_delay(&format_episode_load(seed), fault_arguments) {
        panic!("the others are delayed: {delay}");
    }
}

/// An expected failure, which `journal/slow-members.md` describes.
#[test]
#[should_panic(expected = "the others are delayed")]
fn slow_processors_delay_no_other_member() {
    assert_others_are_not_delayed(0, SLOW_PROCESSORS);
}

#[test]
fn a_slow_link_delays_no_other_member() {
    assert_others_are_not_delayed(0, SLOW_LINK);
}

#[test]
fn paused_members_delay_no_other_member() {
    assert_others_are_not_delayed(0, PAUSED_MEMBERS);
}

#[test]
fn paused_members_delay_no_other_member_amid_retractions() {
    assert_others_are_not_delayed(1, PAUSED_MEMBERS);
}
