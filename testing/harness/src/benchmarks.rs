//! The benchmarks that `--benchmark` names. Each is a set of defaults for other arguments.

use clap::Arg;

/// The arguments of every benchmark that pushes adapters and checkpoints.
const LLAMA: &str = "model-shape=1280x22 checkpoint-fraction=0.4 live-count=0 repeat-fraction=0 \
    reads-per-minute=0 sweep-interval=0s rollback-fraction=0";
const LAB_SHARED: &str =
    "slot-count=40 writes-per-minute=2 retraction-fraction=0.2 duration=8m final-burst-size=4";
const TRAIN: &str = "training=true slot-count=40 checkpoint-fraction=0.6 retraction-fraction=0.1 \
    writes-per-minute=12 sweep-interval=5m duration=510s history-records=50000 preload-nodes=4 \
    preload-clients=512 nodes=16 link-rate=240MB";
const LARGE: &str =
    "slot-count=8 writes-per-minute=2 duration=50m sweep-interval=25m limit-factor=2";
const LOCAL: &str =
    "link-rate=30MB cores-per-host=1 replaced-retention=60s input-directory=/dev/shm";
const LOCAL_MODEL: &str = "model-shape=1024x17 merge-memory=1340";

/// Each benchmark's arguments, as `NAME=VALUE`. A later value replaces an earlier one.
const BENCHMARKS: [(&str, &[&str]); 14] = [
    ("train", &[LLAMA, TRAIN, "model-shape=2048x36"]),
    ("train-local", &[LLAMA, TRAIN, LOCAL, LOCAL_MODEL]),
    (
        "train-local-contended",
        &[
            LLAMA,
            TRAIN,
            LOCAL,
            LOCAL_MODEL,
            "slow-member-count=2 disk-size=32GiB disk-free-size=3GB replaced-retention=24h",
        ],
    ),
    ("train-large", &[LLAMA, TRAIN, LARGE, "model-shape=2560x46 nodes=32 memory-limit=16384"]),
    ("train-large-local", &[LLAMA, TRAIN, LARGE, LOCAL, "model-shape=1280x23 memory-limit=2048"]),
    (
        "storm-1gb",
        &[
            LLAMA,
            TRAIN,
            "strategy=task_arithmetic writes-per-minute=50 small-step-fraction=0.4 duration=5m \
             follower-count=4",
        ],
    ),
    (
        "lab",
        &[
            LLAMA,
            "slot-count=40 writes-per-minute=4 retraction-fraction=0.1 rollback-fraction=0.1 \
             duration=5m",
        ],
    ),
    ("lab-small", &[LLAMA, "checkpoint-fraction=0.5 serial-write-count=10"]),
    ("lab-shared", &[LLAMA, LAB_SHARED]),
    (
        "lab-4gb",
        &[
            LLAMA,
            "model-shape=2048x36 slot-count=24 checkpoint-fraction=0.2 retraction-fraction=0.25 \
             serial-write-count=12",
        ],
    ),
    ("lab-600", &[LLAMA, LAB_SHARED]),
    ("fleet", &["history-records=50000 duration=6m health-timeout=750ms preload-nodes=4"]),
    (
        "mixed",
        &["delta-size=200MB min-delta-size=38MB live-count=24 writes-per-minute=10 \
           reads-per-minute=2 duration=4m sweep-interval=0s"],
    ),
    (
        "mixed-local",
        &["nodes=24 delta-size=50MB live-count=12 writes-per-minute=30 sweep-interval=0s"],
    ),
];

pub fn list_benchmark_names() -> impl Iterator<Item = &'static str> {
    BENCHMARKS.into_iter().map(|(name, _)| name)
}

/// Lists a benchmark's (argument name, value) pairs in order.
fn list_values(parts: &[&'static str]) -> impl Iterator<Item = (&'static str, &'static str)> {
    let pairs = parts.iter().flat_map(|part| part.split_whitespace());
    pairs.map(|pair| pair.split_once('=').expect("each entry is NAME=VALUE"))
}

/// Gives `argument` the default that each benchmark has for it.
pub fn add_benchmark_defaults(argument: Arg) -> Arg {
    let defaults = BENCHMARKS.map(|(benchmark, parts)| {
        let values = list_values(parts).filter(|&(name, _)| Some(name) == argument.get_long());
        values.last().map(|(_, value)| ("benchmark", benchmark, value))
    });
    argument.default_value_ifs(defaults.into_iter().flatten())
}

#[cfg(test)]
pub(crate) mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;
    use crate::{cluster::ClusterOptions, config::Workload, run::RunOptions};

    fn build_command() -> Command {
        let command = ClusterOptions::augment_args(Command::new("run"));
        RunOptions::augment_args(command).mut_args(add_benchmark_defaults)
    }

    pub(crate) fn parse_workload(arguments: &str) -> Workload {
        let matches = build_command().get_matches_from(format!("run {arguments}").split(' '));
        Workload::from_arg_matches(&matches).unwrap()
    }

    #[test]
    fn every_benchmark_is_a_valid_workload_of_known_arguments() {
        let command = build_command();
        for (benchmark, parts) in BENCHMARKS {
            for (name, _) in list_values(parts) {
                assert!(command.get_arguments().any(|a| a.get_long() == Some(name)), "{name}");
            }
            parse_workload(&format!("--benchmark {benchmark}")).validate().unwrap();
        }
    }

    #[test]
    fn an_argument_replaces_the_value_of_a_benchmark() {
        let workload = parse_workload("--benchmark lab-4gb --serial-write-count 3");
        assert_eq!((workload.slot_count, workload.serial_write_count), (24, 3));
        assert_eq!(workload.checkpoint_fraction, 0.2);
        assert_eq!(workload.compute_model_size() / 100_000_000, 40);
    }
}
