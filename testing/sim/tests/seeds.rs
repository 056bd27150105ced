//! A fixed subset of the seeds, and evidence that a run is repeatable and that the oracle can fail.

use std::{cell::RefCell, collections::BTreeSet, io::Write, rc::Rc, time::Duration};

use mergemesh_protocol::RetentionConfig;
use mergemesh_sim::{Check, Defect, Fault, Scenario, Sharing, run_scenario};
use rayon::prelude::*;

#[derive(Clone, Default)]
struct SharedBuffer(Rc<RefCell<Vec<u8>>>);

impl Write for SharedBuffer {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.borrow_mut().write(bytes)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn create_small_scenario(seed: u64, faults: Vec<Fault>) -> Scenario {
    Scenario {
        node_count: 5,
        history_size: 100,
        duration: Duration::from_secs(60),
        mean_write_gap: Duration::from_millis(700),
        merge_time: Duration::from_millis(30),
        sharing: None,
        slot_request_share: 0.0,
        governance_request_share: 0.0,
        max_payload_size: 1_000_000,
        mean_fault_gap: Duration::from_secs(2),
        faults,
        ..Scenario::generate_from_seed(seed)
    }
}

fn create_slot_scenario(seed: u64, faults: Vec<Fault>) -> Scenario {
    Scenario { slot_request_share: 0.7, ..create_small_scenario(seed, faults) }
}

fn record_trace(seed: u64) -> Vec<u8> {
    let buffer = SharedBuffer::default();
    let scenario = create_slot_scenario(seed, Fault::list_all().collect());
    run_scenario(scenario, Some(Box::new(buffer.clone()))).unwrap();
    buffer.0.take()
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let run_seed = |seed| {
        run_scenario(Scenario::generate_from_seed(seed), None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    let reports: Vec<_> = (0..60).into_par_iter().map(run_seed).collect();
    let faults: BTreeSet<_> =
        reports.iter().flat_map(|report| report.fault_counts.keys().copied()).collect();
    assert_eq!(faults, Fault::list_all().collect());
    assert!(reports.iter().map(|report| report.ack_count).sum::<u64>() > 1000);
    assert!(reports.iter().map(|report| report.decoding_count).sum::<u64>() > 1000);
}

#[test]
fn wrong_clocks_end_no_retention_period_at_a_restart() {
    let period = Duration::from_secs(3600);
    let retention = RetentionConfig {
        deleted_pool_period: period,
        replaced_period: period,
        max_size: u64::MAX,
    };
    (0..8).into_par_iter().for_each(|seed| {
        let faults = vec![Fault::ClockJump, Fault::Kill];
        let scenario = Scenario { retention, ..create_slot_scenario(seed, faults) };
        run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

/// A merge outlasts a write's timeouts, so no write may wait for one.
#[test]
fn long_merges_fail_no_write_in_a_healthy_fleet() {
    (0..16).into_par_iter().for_each(|seed| {
        let scenario = Scenario {
            node_count: 3,
            region_count: 2,
            merge_time: Duration::from_secs(40),
            sharing: (seed >= 8)
                .then(|| Sharing::generate_from_seed(seed, Duration::from_secs(40))),
            duration: Duration::from_secs(200),
            slot_request_share: if seed % 2 == 0 { 0.0 } else { 0.5 },
            ..create_small_scenario(seed, Vec::new())
        };
        run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

/// A node whose copy is damaged changes between the forms in search of one that is complete.
#[test]
fn a_payload_that_is_lost_in_several_forms_raises_the_alarm_and_causes_no_traffic() {
    (0..12).into_par_iter().for_each(|seed| {
        let scenario = Scenario {
            encoded_upload_share: 0.8,
            scrub_interval: Duration::from_secs(10),
            max_payload_size: 3_000_000,
            ..create_small_scenario(seed, vec![Fault::LostBlob, Fault::RegionPartition])
        };
        run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn chained_pushes_keep_every_promise_under_each_seeds_faults() {
    let run_seed = |seed| {
        run_scenario(
            Scenario { node_count: 5, ..Scenario::generate_from_seed(seed).with_chains() },
            None,
        )
        .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    };
    let reports: Vec<_> = (0..20).into_par_iter().map(run_seed).collect();
    assert!(reports.iter().map(|report| report.chained_upload_count).sum::<u64>() > 300);
    assert!(reports.iter().map(|report| report.rebase_count).sum::<u64>() > 20);
}

/// In this seed a node stops during a rebase. As with the seeds of other fixed bugs, any change of the
/// protocol may alter that schedule.
#[test]
fn a_start_holds_no_rebased_file_that_was_not_decoded() {
    let scenario = Scenario::generate_from_seed(722_000_170).with_chains();
    run_scenario(scenario, None).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
fn the_oracle_reports_a_rebase_that_is_not_durable_or_never_succeeds() {
    for (defect, check) in
        [(Defect::SkipRebaseSync, Check::NoLostWrite), (Defect::FailRebases, Check::NoLeak)]
    {
        let is_reported = |seed| {
            let scenario =
                Scenario { faults: Vec::new(), ..Scenario::generate_from_seed(seed) }.with_chains();
            run_scenario(Scenario { defect: Some(defect), ..scenario }, None)
                .is_err_and(|violation| violation.check == check)
        };
        assert!((0..20).into_par_iter().any(is_reported), "{defect:?}");
    }
}

#[test]
fn a_quorum_between_a_heal_and_a_crash_restarts_the_refusal_timeout() {
    run_scenario(generate_scenario(159000213, false), None).unwrap();
}

#[test]
fn two_runs_of_a_seed_have_identical_traces() {
    let traces = [0, 1, 2].map(record_trace);
    for (seed, trace) in (0..).zip(&traces) {
        assert!(trace.len() > 1_000_000, "seed {seed} has a trace of {} bytes", trace.len());
        assert!(*trace == record_trace(seed), "seed {seed} has two different traces");
    }
    assert!(traces[0] != traces[1]);
}

#[test]
fn the_oracle_reports_each_deliberate_defect() {
    let cases = [
        (Defect::SkipFileSync, Check::ThreeReplicas, vec![]),
        (Defect::SkipRecordSync, Check::ThreeReplicas, vec![]),
        (Defect::SkipVerification, Check::PublishedWithPayload, vec![]),
        (Defect::SkipDecoding, Check::PublishedWithPayload, vec![]),
        (Defect::DropTombstone, Check::RetractionIsFinal, vec![]),
        (Defect::SkipDeletion, Check::NoLeak, vec![]),
        (Defect::DisguiseClone, Check::ThreeReplicas, vec![Fault::ClonedDirectory]),
        (Defect::StopPublishing, Check::NoStarvation, vec![]),
        (Defect::NondeterministicMerge, Check::OneModelPerDigest, vec![]),
        (Defect::SkipPackWrite, Check::KillLosesNothing, vec![Fault::Kill]),
        (Defect::SkipLabel, Check::KillLosesNothing, vec![Fault::Kill]),
        (Defect::SkipStartCheck, Check::PublishedWithPayload, vec![Fault::TruncatedFiles]),
        (Defect::IgnoreCancellation, Check::PromptRetraction, vec![]),
        (Defect::IgnoreWithdrawal, Check::PromptRetraction, vec![Fault::FailingMerges]),
        (Defect::HideFullDisk, Check::Readiness, vec![Fault::ExhaustedReserve]),
        (Defect::EvictAtOnce, Check::SafeEviction, vec![]),
        (Defect::DeleteWrongFile, Check::NoLostWrite, vec![]),
        (Defect::NeverEvict, Check::NoLeak, vec![]),
        (Defect::RebindDeletion, Check::DelayedRequest, vec![]),
        (Defect::GrantAdminRights, Check::TeamRights, vec![]),
    ];
    let is_unreported = |(defect, expected_check, faults): &(Defect, Check, Vec<Fault>)| {
        // `IgnoreWithdrawal` shows in few seeds.
        !(0..200).any(|seed| {
            let scenario = create_small_scenario(seed, faults.clone());
            let result = run_scenario(Scenario { defect: Some(*defect), ..scenario }, None);
            result.is_err_and(|violation| violation.check == *expected_check)
        })
    };
    let unreported: Vec<_> = cases.into_par_iter().filter(is_unreported).collect();
    assert_eq!(unreported, []);
}

#[test]
fn the_oracle_reports_each_deliberate_defect_of_slots_and_channels() {
    let (withheld, partition) = (&[Fault::WithheldChunks][..], &[Fault::RandomPartition][..]);
    let cases = [
        (Defect::KeepReplaced, Check::OnePerSlot, "another contribution", &[][..]),
        (Defect::DropReplacedEarly, Check::NoSlotGap, "nor its successor", withheld),
        (Defect::DropKeptEarly, Check::NoSlotGap, "nor its successor", withheld),
        (Defect::MergeStaged, Check::InactiveExcluded, "no head has selected", &[]),
        (Defect::RestorePredecessor, Check::SlotOrder, "after a version with its successor", &[]),
        (Defect::ReviveRetracted, Check::RetractionIsFinal, "which is retracted", &[]),
        (Defect::SplitRollback, Check::AtomicRollback, "of the same batch", &[]),
        (Defect::SkipEarlierWrites, Check::AtomicRollback, "whose payload may arrive", withheld),
        (
            Defect::SkipEarlierWrites,
            Check::AtomicRollback,
            "whose record",
            &[Fault::WithheldRecords],
        ),
        (Defect::OmitPrerequisites, Check::AtomicRollback, "omits batch", &[]),
        (Defect::BlockOnRollback, Check::NoStarvation, "has not published", withheld),
        (Defect::RollBackByActivation, Check::SlotOrder, "a push must beat", partition),
        (Defect::DropSlotHead, Check::DelayedRequest, "it undoes a write", &[]),
        (Defect::GrantSlotRights, Check::TeamRights, "the slot belongs", &[]),
        (Defect::EvictLoser, Check::SafeEviction, "no removal has observed", partition),
        (Defect::EvictBeforeSuccessor, Check::SafeEviction, "it lacks the successor", withheld),
        (Defect::EvictReplacedInUse, Check::SafeEviction, "its version has it", &[]),
        (Defect::EvictReplacedAtOnce, Check::SafeEviction, "period has not ended", &[]),
        (Defect::NeverEvictReplaced, Check::NoLeak, "keeps the unneeded file", &[]),
        (Defect::ServeChannelEarly, Check::ChannelResolves, "it lacks a file", withheld),
        (Defect::UnpinChannelFirst, Check::ChannelResolves, "it has served a version", withheld),
        (Defect::DropChannelHead, Check::DelayedRequest, "the channel has moved", &[]),
        (Defect::SkipChannelFiles, Check::ThreeReplicas, "of Promotion", withheld),
        (Defect::PromoteRetracted, Check::RetractionIsFinal, "its version has a retracted", &[]),
    ];
    let is_unreported = |&(defect, check, text, faults): &(Defect, Check, &str, &[Fault])| {
        // A rollback seldom waits for long, so `BlockOnRollback` shows in few seeds.
        !(0..100).any(|seed| {
            let mut scenario = create_slot_scenario(seed, faults.to_vec());
            // An eviction would otherwise report a wrong version first.
            if !matches!(check, Check::SafeEviction | Check::NoLeak) {
                scenario.retention = RetentionConfig::default();
            }
            let result = run_scenario(Scenario { defect: Some(defect), ..scenario }, None);
            result.is_err_and(|violation| {
                violation.check == check && violation.message.contains(text)
            })
        })
    };
    let unreported: Vec<_> = cases.into_par_iter().filter(is_unreported).collect();
    assert_eq!(unreported, []);
}

/// Retractions that no pause delays hit most merges, and an fsync sometimes takes more than 1 s.
fn create_outpaced_scenario(seed: u64, faults: Vec<Fault>) -> Scenario {
    Scenario {
        merge_time: Duration::from_secs(2),
        has_unpaused_retractions: true,
        mean_write_gap: Duration::from_millis(100),
        sync_time: Duration::from_millis(20),
        disk_stall_probability: 0.02,
        max_payload_size: 100_000,
        ..create_small_scenario(seed, faults)
    }
}

#[test]
fn a_node_that_retractions_outpace_withdraws_its_version_and_publishes_in_a_gap() {
    let run_seed = |seed| {
        let report = run_scenario(create_outpaced_scenario(seed, Vec::new()), None);
        report.unwrap_or_else(|violation| panic!("seed {seed}: {violation}")).withdrawal_count
    };
    assert!((0..12).into_par_iter().map(run_seed).sum::<u64>() > 0);
}

#[test]
fn paused_retractions_through_every_node_keep_every_promise() {
    (0..4).into_par_iter().for_each(|seed| {
        let scenario = create_outpaced_scenario(seed, Vec::new());
        run_scenario(Scenario { has_unpaused_retractions: false, ..scenario }, None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn the_oracle_reports_missing_and_needless_withdrawals() {
    let cases = [
        (Defect::IgnoreWithdrawal, "is outpaced", &[][..]),
        // A disk that is only slow needs no withdrawal, since its node publishes the retraction.
        (Defect::IgnoreWithdrawal, "with an unstored retraction", &[Fault::ExhaustedReserve]),
        (Defect::StayWithdrawn, "has not published", &[]),
        (Defect::WithdrawEarly, "which it can serve", &[]),
        (Defect::WithdrawForLateRecord, "which it can serve", &[]),
        (Defect::DropRetractionPause, "without a pause", &[]),
    ];
    let is_unreported = |&(defect, text, faults): &(Defect, &str, &[Fault])| {
        !(0..50).any(|seed| {
            let mut scenario = create_outpaced_scenario(seed, faults.to_vec());
            // With long merges, the run would end at an outpaced node before a disk refuses a record.
            if faults.contains(&Fault::ExhaustedReserve) {
                scenario.merge_time = Duration::from_millis(30);
            }
            let result = run_scenario(Scenario { defect: Some(defect), ..scenario }, None);
            result.is_err_and(|violation| violation.message.contains(text))
        })
    };
    assert_eq!(cases.into_par_iter().filter(is_unreported).collect::<Vec<_>>(), []);
}

fn create_governance_scenario(seed: u64, faults: Vec<Fault>) -> Scenario {
    Scenario { governance_request_share: 0.25, ..create_slot_scenario(seed, faults) }
}

#[test]
fn policies_team_writes_and_forks_keep_every_promise_under_partitions_and_restarts() {
    (0..12).into_par_iter().for_each(|seed| {
        let faults = vec![
            Fault::RandomPartition,
            Fault::Kill,
            Fault::PowerLossAfterAck,
            Fault::RestartOfAllNodes,
        ];
        run_scenario(create_governance_scenario(seed, faults), None).unwrap();
    });
}

#[test]
fn a_node_with_slow_fsyncs_commits_no_stale_write() {
    (0..24).into_par_iter().for_each(|seed| {
        let scenario = create_governance_scenario(seed, vec![Fault::SlowDisk, Fault::Pause]);
        run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn the_oracle_reports_each_deliberate_defect_of_governance() {
    let cases = [
        (Defect::IgnorePolicy, Check::PolicyIsEnforced),
        (Defect::GrantTeamRights, Check::TeamRights),
        (Defect::RetractSharedContribution, Check::TeamRights),
        (Defect::DeselectOtherOwner, Check::TeamRights),
        (Defect::DropForkEntry, Check::ForkEqualsVersion),
    ];
    let is_unreported = |&(defect, check): &(Defect, Check)| {
        !(0..20).any(|seed| {
            let scenario =
                Scenario { defect: Some(defect), ..create_governance_scenario(seed, Vec::new()) };
            run_scenario(scenario, None).is_err_and(|violation| violation.check == check)
        })
    };
    assert_eq!(Vec::from_iter(cases.into_iter().filter(is_unreported)), []);
}

/// `journal/bugs/failing-seeds-of-*.md` have the causes. Any change of the protocol may alter a
/// seed's schedule, so a seed that passes is no evidence of a fix.
#[test]
fn the_seeds_of_fixed_bugs_keep_every_promise() {
    let cases = [
        (91_001_289, false),
        (184_005_272, false),
        (184_005_438, false),
        (184_005_931, false),
        (184_006_729, false),
        (184_006_787, false),
        (185_008_411, true),
        (185_009_895, true),
        (410_000_094, false),
        (410_000_877, false),
        (410_000_960, false),
        (410_002_319, false),
        (420_000_860, true),
        (510_001_498, false),
        (510_003_025, false),
        (510_003_388, false),
        (510_003_675, false),
        (510_003_902, false),
        (510_004_388, false),
        (520_003_423, true),
        (720_000_934, false),
        (730_000_439, false),
        (730_000_577, false),
        (730_000_911, false),
        (731_000_290, true),
        (731_000_417, true),
        (771_000_122, false),
        (771_002_084, false),
        (771_002_086, false),
        (773_000_362, true),
        (810_000_603, false),
        (811_000_163, true),
        (811_000_904, true),
        (811_001_280, true),
        (821_000_206, true),
        (821_000_409, true),
        (831_000_515, true),
        (908_272_443, false),
        (908_277_212, false),
        (908_278_943, false),
        (917_002_280, false),
        (917_002_638, false),
    ];
    cases.into_par_iter().for_each(|(seed, is_sharing)| {
        let scenario = generate_scenario(seed, is_sharing);
        run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

/// The recorded seeds have shown their bugs without ephemeral nodes.
fn generate_scenario(seed: u64, is_sharing: bool) -> Scenario {
    let mut scenario = Scenario { ephemeral_share: 0.0, ..Scenario::generate_from_seed(seed) };
    if is_sharing {
        scenario.sharing = Some(Sharing::generate_from_seed(seed, scenario.merge_time));
    }
    scenario
}

/// A crash leaves only the first record of a deletion, which observes no write.
#[test]
fn a_deletion_without_its_list_of_writes_keeps_the_files_of_its_pool() {
    let scenario = Scenario { has_annotations: false, ..generate_scenario(742_000_039, false) };
    run_scenario(scenario, None).unwrap();
}

/// Two new nodes of the previous release have clocks that are behind those of their predecessors.
#[test]
fn a_stopped_fleet_with_new_nodes_of_the_previous_release_starts_by_itself() {
    let mut scenario = Scenario { has_annotations: false, ..generate_scenario(840_090, false) };
    scenario.faults.retain(|fault| *fault != Fault::Termination);
    run_scenario(scenario, None).unwrap();
}

#[test]
fn a_miscomputing_node_publishes_while_an_owner_has_lost_power() {
    run_scenario(Scenario::generate_from_seed(1065).with_ephemeral_nodes(), None).unwrap();
}

/// These have shown their bugs with the ephemeral nodes that the seed selects.
#[test]
fn the_failing_seeds_of_961fa7e8_keep_every_promise() {
    let seeds = [941_000_158, 941_000_585, 941_000_776, 941_001_543, 941_001_734];
    let sharing_seeds = [942_000_102, 942_001_662];
    seeds.into_par_iter().chain(sharing_seeds).for_each(|seed| {
        let mut scenario = Scenario::generate_from_seed(seed);
        if sharing_seeds.contains(&seed) {
            scenario.sharing = Some(Sharing::generate_from_seed(seed, scenario.merge_time));
        }
        run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn a_miscomputing_node_publishes_amid_partitions() {
    let seed = 942_000_613;
    let mut scenario = Scenario::generate_from_seed(seed);
    scenario.sharing = Some(Sharing::generate_from_seed(seed, scenario.merge_time));
    run_scenario(scenario, None).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
}

/// A client uploads a payload in another form while its node finds the published copy damaged.
#[test]
fn a_push_waits_until_a_node_has_changed_to_the_alternate_copy_of_a_lost_payload() {
    run_scenario(Scenario::generate_from_seed(987_100_045), None).unwrap();
}

#[test]
fn no_client_aborts_the_founding_write_of_a_fleet_with_ephemeral_nodes() {
    run_scenario(Scenario::generate_from_seed(820_000_576), None).unwrap();
}

/// About 25 chained payloads have a base that no node holds, and every node searches for each.
#[test]
#[should_panic(expected = "BoundedIdleTraffic")]
fn searches_for_payloads_with_a_lost_base_stay_within_the_idle_traffic_limit() {
    let seed = 773_002_536;
    let mut scenario = Scenario::generate_from_seed(seed).with_chains();
    scenario.sharing = Some(Sharing::generate_from_seed(seed, scenario.merge_time));
    run_scenario(scenario, None).unwrap();
}

/// A union refuses the survivor's fleet until nodes are added to it, which the simulated operator does not do.
#[test]
#[should_panic(expected = "have different records")]
fn a_sole_survivor_of_an_upgrade_is_united_with_the_fleet_that_replaced_its_peers() {
    run_scenario(Scenario::generate_from_seed(774_005_994), None).unwrap();
}

/// A model has one stripe, whose owner is late in every merge of a cell with many distinct sets.
#[test]
#[should_panic(expected = "NoStarvation")]
fn an_overloaded_owner_finishes_its_own_shared_merge_in_time() {
    let seed = 775_006_627;
    let mut scenario = Scenario::generate_from_seed(seed).with_chains();
    scenario.sharing = Some(Sharing::generate_from_seed(seed, scenario.merge_time));
    run_scenario(scenario, None).unwrap();
}

#[test]
#[should_panic(expected = "NoSlotGap")]
fn seed_775008411_leaves_no_gap_in_a_slot() {
    let seed = 775_008_411;
    let mut scenario = Scenario::generate_from_seed(seed).with_chains();
    scenario.sharing = Some(Sharing::generate_from_seed(seed, scenario.merge_time));
    run_scenario(scenario, None).unwrap();
}
