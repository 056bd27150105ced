//! `check` and `report`.

use std::{
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_harness::{
    check::{Verdict, run_checks},
    faults::read_fault_schedule,
    history::History,
    report::build_report,
};
use serde::Serialize;

#[derive(Args)]
pub struct HistoryArguments {
    /// History files of one run, or directories that are searched for them.
    #[arg(required = true)]
    paths: Vec<PathBuf>,
    /// A JSON file of the intervals in which nodes were down or partitioned.
    #[arg(long)]
    fault_schedule: Option<PathBuf>,
    /// Also write the result to this file as JSON.
    #[arg(long)]
    json: Option<PathBuf>,
    /// Leave out the check `reference-fold`, which takes minutes for a model of gigabytes.
    #[arg(long)]
    skip_reference_fold: bool,
}

fn load_history(arguments: &HistoryArguments) -> Result<History> {
    let mut history = History::load(&arguments.paths)?;
    if let Some(path) = &arguments.fault_schedule {
        history.faults.extend(read_fault_schedule(path, &history.run.regions)?);
    }
    Ok(history)
}

fn write_json(path: Option<&Path>, value: &impl Serialize) -> Result<()> {
    let Some(path) = path else { return Ok(()) };
    std::fs::write(path, serde_json::to_vec_pretty(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn get_exit_code(verdict: &Verdict) -> ExitCode {
    if verdict.count_violations() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

pub fn check_files(arguments: &HistoryArguments) -> Result<ExitCode> {
    let verdict = run_checks(&load_history(arguments)?, !arguments.skip_reference_fold)?;
    println!("{verdict}violations: {}", verdict.count_violations());
    write_json(arguments.json.as_deref(), &verdict)?;
    Ok(get_exit_code(&verdict))
}

pub fn report_files(arguments: &HistoryArguments) -> Result<ExitCode> {
    let history = load_history(arguments)?;
    report_history(
        &history,
        run_checks(&history, !arguments.skip_reference_fold)?,
        arguments.json.as_deref(),
    )
}

pub fn report_history(
    history: &History,
    verdict: Verdict,
    json_path: Option<&Path>,
) -> Result<ExitCode> {
    let report = build_report(history, verdict);
    print!("{report}");
    write_json(json_path, &report)?;
    Ok(get_exit_code(&report.checks))
}
