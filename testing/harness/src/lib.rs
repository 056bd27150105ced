//! Black-box tests and benchmarks of mergemesh, through its command line and HTTP API only.
//!
//! [`run::Run`] starts a [`cluster::LocalCluster`], plays a seeded [`config::Workload`] through a
//! [`client::Client`] and follows each node with an [`observer::Observer`]. Each appends to a
//! [`recorder::Recorder`]. [`history::History`] merges the files, [`check::check_history`] checks
//! the promises, and [`report::build_report`] computes time to fleet.

pub mod activity;
pub mod benchmarks;
pub mod check;
pub mod client;
pub mod clock;
pub mod cluster;
pub mod command;
pub mod config;
pub mod cores;
pub mod deltas;
pub mod disk;
pub mod faults;
pub mod firewall;
pub mod fleet;
pub mod follower;
pub mod governance;
pub mod history;
pub mod hosts;
pub mod isolation;
pub mod llama;
pub mod load;
pub mod network;
pub mod observer;
pub mod oracle;
pub mod post_load;
pub mod probe;
pub mod product;
mod push_command;
pub mod record;
pub mod recorder;
pub mod report;
pub mod run;
pub mod schedule;
pub mod slots;
pub mod slow_members;
pub mod slow_node;
pub mod timeline;
pub mod training;
pub mod versions;
