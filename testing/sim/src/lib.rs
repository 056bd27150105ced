//! A seeded, deterministic simulation of a fleet. Each node is the production state machine of
//! `mergemesh-protocol`; time, the network, disks, merges and clients are simulated.
//! `docs/internals/simulation.md` describes the model and its limits.
//!
//! | Module | Job |
//! |---|---|
//! | `scenario` | The cluster, workload and fault mix that a seed stands for |
//! | `world` | The clock, the task queue and the hosts |
//! | `network`, `disk` | The models of the hardware |
//! | `driver` | Executes effects as `mergemesh-node` does |
//! | `clients`, `upload`, `workload`, `faults` | What happens to the fleet |
//! | `oracle` | The promises, checked against the simulated disks |
//! | `run`, `fleet`, `fuzz` | Complete runs: with faults, for measurements, and with arbitrary messages |
//! | `shared_fleet` | Shared merges of a large model under bursts |
//! | `replacement` | An operator replaces every node after a run |
//! | `seed_recovery` | All seeds return with empty or old disks |
//! | `cold_start` | Nodes start while no node that has caught up is reachable, or only one |
//! | `control_plane`, `meter` | The cost of membership and anti-entropy, phase by phase |
//!
//! Hash maps are used for lookups only. Iterating over one would make a seed unrepeatable.

#[cfg(test)]
mod backfill_tests;
#[cfg(test)]
mod backpressure_tests;
#[cfg(test)]
mod chain_tests;
mod clients;
mod cold_start;
mod control_plane;
mod disk;
mod driver;
#[cfg(test)]
mod ephemeral_tests;
mod faults;
mod fleet;
#[cfg(test)]
mod fleet_identity_tests;
mod fuzz;
#[cfg(test)]
mod isolation_tests;
#[cfg(test)]
mod lag_tests;
#[cfg(test)]
mod membership_tests;
mod meter;
mod network;
mod oracle;
mod replacement;
#[cfg(test)]
mod replication_tests;
#[cfg(test)]
mod reservation_tests;
#[cfg(test)]
mod retraction_stream_tests;
mod run;
mod scenario;
mod seed_recovery;
mod shared_fleet;
#[cfg(test)]
mod slow_member_tests;
mod upload;
mod workload;
mod world;

pub use cold_start::{ColdStartSettings, measure_cold_start, measure_survivor_recovery};
pub use control_plane::{ControlPlaneSettings, Phase, measure_control_plane};
pub use faults::Fault;
pub use fleet::{FleetReport, FleetSettings, measure_fleet};
pub use fuzz::fuzz_messages;
pub use meter::{AckCounts, Distribution, PhaseReport};
pub use oracle::{Check, Violation};
pub use replacement::run_replacement;
pub use run::{Report, SharingReport, run_scenario};
pub use scenario::{Defect, Scenario, Sharing};
pub use seed_recovery::{SeedRecoverySettings, measure_seed_recovery};
pub use shared_fleet::{
    GroupReport, ProposerFault, SharedFleetSettings, SlowResource, TrainingReport,
    TrainingSettings, WriteGroup, measure_shared_fleet, measure_training,
};
pub use world::Trace;
