//! Checks a synthetic history of 1,000 nodes, 50,000 records and 10 minutes of load.

use std::{collections::VecDeque, fs};

use anyhow::Result;
use mergemesh_harness::{
    check::{Check, check_history},
    clock::{Micros, SECOND},
    config::Workload,
    deltas::{DeltaGenerator, DeltaKey},
    history::History,
    oracle::{Oracle, hash_payload},
    record::*,
    recorder::Recorder,
    report::build_report,
};
use mergemesh_types::{Contribution, Hash, derive_contribution_id};

const NODE_COUNT: usize = 1000;
const LOAD_START: Micros = 1_800_000_000 * SECOND;
const LOAD_END: Micros = LOAD_START + 610 * SECOND;

fn get_node_id(node: usize) -> ShortHash {
    Hash::hash_bytes(&node.to_le_bytes()).into()
}

#[test]
fn fleet_sized_history_fits_in_60_megabytes_and_passes() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let workload = Workload { seed: 1, delta_size: 1024, tensor_count: 4, ..Workload::default() };
    let (generator, oracle) =
        (DeltaGenerator::new(&workload)?, Oracle::new(&workload, mergemesh_merge::SPEC_VERSION)?);
    let driver = Recorder::create(directory.path(), "drive", "machine")?;
    let regions = (0..NODE_COUNT).map(|node| format!("region-{}", node % 4)).collect();
    driver.append(Record::Run(Box::new(RunInfo { workload, regions, nodes_per_machine: 1 })));
    driver.append_at(LOAD_START, Record::LoadStart);
    let record_write = |kind, delta: DeltaKey, time| {
        let payload_hash = hash_payload(&generator.generate_delta(delta)).unwrap();
        let replicas = (0..3).map(get_node_id).collect();
        let write = Write {
            kind,
            operation: u32::MAX,
            node: 0,
            delta,
            payload_hash,
            revision: 0,
            body_size: 1024,
            lag: 1000,
            send_duration: 1000,
            duration: 100_000,
            response: Response::Acknowledged { replicas, is_duplicate: false },
        };
        driver.append_at(time, Record::Write(write));
        let contribution_id = derive_contribution_id(&payload_hash, 0);
        (Contribution { contribution_id, payload_hash, weight: delta.get_weight() }, delta)
    };
    for delta in (0..25_000).map(DeltaKey::Small) {
        record_write(WriteKind::Push, delta, LOAD_START - 30 * SECOND);
        record_write(WriteKind::Retraction, delta, LOAD_START - 20 * SECOND);
    }
    let preload =
        |index| record_write(WriteKind::Push, DeltaKey::Full(index), LOAD_START - 10 * SECOND);
    let mut live: VecDeque<_> = (0..80).map(preload).collect();

    // Every node publishes every write by itself, which gives the largest files.
    let mut versions = Vec::new();
    let mut final_hashes = Default::default();
    for sequence in 0..=500_u32 {
        let time = LOAD_START + Micros::from(sequence) * 1_200_000;
        let mut version =
            Version { sequence: sequence.into(), is_snapshot: sequence == 0, ..Version::default() };
        if sequence == 0 {
            version
                .added
                .extend(live.iter().map(|member| ShortHash::from(member.0.contribution_id)));
        } else if sequence % 2 == 1 {
            live.push_back(record_write(WriteKind::Push, DeltaKey::Full(80 + sequence), time));
            version.added.push(live[80].0.contribution_id.into());
        } else {
            let (contribution, delta) = live.pop_front().unwrap();
            record_write(WriteKind::Retraction, delta, time);
            version.removed.push(contribution.contribution_id.into());
        }
        let digest = oracle.compute_set_digest(live.iter().map(|member| member.0).collect());
        let model_hash =
            if sequence == 500 { oracle.compute_model_hash(live.clone().into())? } else { digest };
        (version.set_digest, version.model_hash) = (digest.into(), model_hash.into());
        final_hashes = (digest, model_hash);
        versions.push((time, version));
    }
    for node in 0..NODE_COUNT {
        let observer = Recorder::create(directory.path(), &format!("observe-{node}"), "machine")?;
        for (time, version) in &versions {
            observer.append_at(
                time + 1000 * (node as Micros + 1),
                Record::Version(node, version.clone()),
            );
        }
        for time in (LOAD_START..=LOAD_END).step_by(5 * SECOND as usize) {
            let sample = Sample {
                node_id: get_node_id(node),
                control_bytes_sent: 1 << 24,
                payload_bytes_sent: 1 << 32,
                payload_bytes_received: 1 << 32,
                usage: Some(ProcessUsage {
                    cpu_milliseconds: 100_000,
                    private_kibibytes: 100_000,
                    ..ProcessUsage::default()
                }),
                ..Sample::default()
            };
            observer.append_at(time, Record::Sample(node, sample));
        }
        let (set_digest, hash) = final_hashes;
        let download =
            Download { node, duration: 0, set_digest, announced_hash: hash, computed_hash: hash };
        observer.append_at(LOAD_END, Record::Download(download));
    }

    let sizes = fs::read_dir(directory.path())?.map(|entry| Ok(entry?.metadata()?.len()));
    let total_size = sizes.sum::<Result<u64>>()?;
    println!("the files have {total_size} bytes");
    assert!(total_size < 60_000_000, "{total_size}");
    let history = History::load(&[directory.path().to_owned()])?;
    let report = build_report(&history, check_history(&history)?);
    assert_eq!(report.checks.count_violations(), 0, "\n{report}");
    assert_eq!(report.checks.count_cases(Check::ThreeReplicas), 50_580);
    assert_eq!((report.pushes.time_to_fleet.count, report.pushes.time_to_fleet.p99), (250, 1.0));
    Ok(())
}
