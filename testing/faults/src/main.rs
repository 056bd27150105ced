//! Fault scenarios on real node processes. `docs/internals/fault-testing.md` describes them.

mod api;
mod case;
mod context;
mod defects;
mod disk;
mod network;
mod previous_release;
mod requests;
mod scenarios;
mod slot_requests;
mod storage;
mod suite;
mod trace;

use std::{path::PathBuf, process::ExitCode};

use anyhow::{Result, bail};
use clap::Parser;
use mergemesh_harness::isolation::enter_namespaces;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    case::Case,
    defects::{DEFECT_TESTS, DefectTest, find_defect_test},
    scenarios::{Load, SCENARIOS, Scenario, find_scenario},
    suite::{SuiteOptions, run_cases},
};

/// Runs mergemesh nodes under load and faults, and checks the history against the promises.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run scenarios. Each must keep every promise.
    Run {
        /// Scenario names [default: all].
        #[arg(value_parser = find_scenario)]
        scenarios: Vec<&'static Scenario>,
        /// Run short forms of about half of the scenarios, each under one load.
        #[arg(long = "quick")]
        is_quick: bool,
        /// Run the `full-disk` scenarios on XFS images instead of simulated disks. It needs root.
        #[arg(long = "xfs")]
        uses_xfs: bool,
        /// Run only under this load [default: both].
        #[arg(long)]
        load: Option<Load>,
        /// Seed of the tensors, the load and the faults. It also selects the merge strategy.
        #[arg(long, default_value_t = 1)]
        seed: u64,
        /// Run each scenario with this many consecutive seeds.
        #[arg(long, default_value_t = 1)]
        seed_count: u64,
        #[command(flatten)]
        options: SuiteOptions,
    },
    /// Run a build with deliberate defects. The checker must catch each.
    Defects {
        /// Defect names [default: all].
        #[arg(value_parser = find_defect_test)]
        defects: Vec<&'static DefectTest>,
        #[arg(long, default_value_t = 1)]
        seed: u64,
        #[command(flatten)]
        options: SuiteOptions,
    },
    /// Print the names of the scenarios.
    List,
    /// Print the requests and versions of one contribution in a case's history.
    Trace { case_directory: PathBuf, contribution_id_prefix: String },
    /// Run one case in new namespaces.
    #[command(hide = true)]
    Case {
        binary: PathBuf,
        output_directory: PathBuf,
        scratch_directory: PathBuf,
        #[command(flatten)]
        case: Case,
    },
}

fn select_items<T>(selected: Vec<&'static T>, all: &'static [T]) -> Vec<&'static T> {
    if selected.is_empty() { all.iter().collect() } else { selected }
}

async fn run_command(command: Command) -> Result<bool> {
    match command {
        Command::Run { scenarios, is_quick, uses_xfs, load, seed, seed_count, options } => {
            let mut cases = Vec::new();
            for scenario in select_items(scenarios, SCENARIOS) {
                if uses_xfs && !scenario.name.starts_with("full-disk") {
                    continue;
                }
                let loads = if is_quick { scenario.quick_load.as_slice() } else { scenario.loads };
                for &load in loads.iter().filter(|&&other| load.is_none_or(|load| load == other)) {
                    let create_case =
                        |seed| Case { scenario, load, seed, is_quick, uses_xfs, defect_test: None };
                    cases.extend((seed..seed.saturating_add(seed_count)).map(create_case));
                }
            }
            run_cases(&cases, &options).await
        }
        Command::Defects { defects, seed, options } => {
            let create_case = |test: &'static DefectTest| Case {
                scenario: find_scenario(test.scenario).expect("a test checks the names"),
                load: test.load,
                seed,
                is_quick: true,
                uses_xfs: false,
                defect_test: Some(test),
            };
            let cases: Vec<_> =
                select_items(defects, DEFECT_TESTS).into_iter().map(create_case).collect();
            run_cases(&cases, &options).await
        }
        Command::List => {
            SCENARIOS.iter().for_each(|scenario| println!("{}", scenario.name));
            Ok(true)
        }
        Command::Trace { case_directory, contribution_id_prefix } => {
            trace::print_trace(case_directory, &contribution_id_prefix).map(|()| true)
        }
        Command::Case { binary, output_directory, scratch_directory, case } => {
            case.run_scenario(&binary, &output_directory, &scratch_directory).await
        }
    }
}

fn run_until_terminated(command: Command) -> Result<bool> {
    if matches!(command, Command::Case { .. }) {
        enter_namespaces()?;
    }
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(3).enable_all().build();
    runtime?.block_on(async {
        let mut termination = signal(SignalKind::terminate())?;
        tokio::select! {
            result = run_command(command) => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
            _ = termination.recv() => bail!("interrupted by SIGTERM"),
        }
    })
}

fn main() -> ExitCode {
    match run_until_terminated(Command::parse()) {
        Ok(has_passed) => ExitCode::from(u8::from(!has_passed)),
        Err(error) => {
            eprintln!("error: {}", format!("{error:#}").replace('\n', " "));
            ExitCode::from(2)
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn command_line_definition_is_valid() {
        <super::Command as clap::CommandFactory>::command().debug_assert();
    }
}
