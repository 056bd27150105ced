//! Evidence that the oracle reports wrong answers to writes, also in a run that has had a fault.

use std::time::Duration;

use mergemesh_protocol::RetentionConfig;
use mergemesh_sim::{Check, Defect, Fault, Scenario, run_scenario};
use rayon::prelude::*;

/// The fleet often recovers between two faults.
fn create_scenario(seed: u64, defect: Defect, faults: &[Fault]) -> Scenario {
    Scenario {
        node_count: 5,
        history_size: 0,
        duration: Duration::from_secs(90),
        mean_write_gap: Duration::from_millis(700),
        merge_time: Duration::from_millis(30),
        sharing: None,
        slot_request_share: 0.7,
        governance_request_share: 0.0,
        max_payload_size: 100_000,
        retention: RetentionConfig { max_size: 100_000, ..RetentionConfig::default() },
        mean_fault_gap: Duration::from_secs(20),
        faults: faults.to_vec(),
        defect: Some(defect),
        ..Scenario::generate_from_seed(seed)
    }
}

#[test]
fn the_oracle_reports_each_deliberate_defect_of_answers() {
    let mut cases = vec![
        (Defect::RefuseAfterFault, Check::Availability, "Refused", &[Fault::Kill][..]),
        (Defect::RefuseForFullPeer, Check::CorrectResponse, "DiskFull", &[Fault::FullDisk]),
        (Defect::DeactivateOnActivation, Check::CorrectResponse, "is not live", &[]),
        (Defect::OmitVersionSlots, Check::OnePerSlot, "records the slots", &[]),
        (Defect::OmitPinnedIds, Check::ThreeReplicas, "of Push", &[]),
        (Defect::ReturnFalseAncestorError, Check::CorrectResponse, "RetractedInAncestor", &[]),
        (Defect::ReturnFalseAncestorError, Check::CorrectResponse, "DeactivatedInAncestor", &[]),
    ];
    let slot_errors = [
        "DeactivatedByAdmin",
        "ImplicitSlotTaken",
        "RetractedSinceAttempt",
        "SlotNotObserved",
        "AmbiguousSlot",
    ];
    cases.extend(
        slot_errors.map(|it| (Defect::ReturnFalseSlotError, Check::CorrectResponse, it, &[][..])),
    );
    let is_unreported = |&(defect, check, text, faults): &(Defect, Check, &str, &[Fault])| {
        !(0..200).any(|seed| {
            run_scenario(create_scenario(seed, defect, faults), None).is_err_and(|violation| {
                violation.check == check && violation.message.contains(text)
            })
        })
    };
    assert_eq!(cases.into_par_iter().filter(is_unreported).collect::<Vec<_>>(), []);
}
