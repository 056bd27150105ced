//! Runs cases in parallel processes, and reports them.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use mergemesh_harness::{cluster::spawn_child, probe::count_cores};
use tempfile::TempDir;

use crate::{
    case::Case,
    defects::build_defective_binary,
    previous_release::{PREVIOUS_BINARY_VARIABLE, build_previous_binary},
};

/// Every wait of a scenario has its own timeout, so this only ends a process that hangs.
const CASE_TIMEOUT: Duration = Duration::from_secs(1800);

#[derive(Args)]
pub struct SuiteOptions {
    /// The product [default: `mergemesh` beside this program].
    #[arg(long, env = "MERGEMESH_BINARY")]
    binary: Option<PathBuf>,
    /// The previous release, for the upgrade scenarios [default: built from the git history].
    #[arg(long, env = PREVIOUS_BINARY_VARIABLE)]
    previous_binary: Option<PathBuf>,
    /// Cases that run at once [default: one for each 8 cores, from 1 to 4].
    #[arg(long = "jobs")]
    job_count: Option<std::num::NonZeroUsize>,
    /// Keep every case's steps, history and node logs here [default: a temporary directory, which
    /// keeps only those of failed cases].
    #[arg(long)]
    output_directory: Option<PathBuf>,
}

/// The checker excuses only recorded faults, so the cases must not starve each other. Each runs up to
/// 8 nodes, and may write 30 MB a second to the one disk, which more cores do not make faster.
fn compute_default_job_count() -> usize {
    (count_cores() / 8).clamp(1, 4)
}

/// Returns whether the case passed, and its summary.
async fn run_case(
    case: &Case,
    binary: &Path,
    previous_binary: Option<&Path>,
    directory: &Path,
) -> Result<(bool, String)> {
    fs::create_dir(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    // The case cannot delete its own mount points.
    let scratch_directory = TempDir::with_prefix("mergemesh-faults-data-")?;
    let log_path = directory.join("steps.log");
    let log = File::create(&log_path)?;
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("case").args([binary, directory, scratch_directory.path()]);
    command.args(case.format_arguments()).env("RUST_BACKTRACE", "0");
    command.envs(previous_binary.map(|path| (PREVIOUS_BINARY_VARIABLE, path)));
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    let (mut child, start) = (spawn_child(command)?, Instant::now());
    while child.try_wait()?.is_none() {
        if start.elapsed() > CASE_TIMEOUT {
            child.kill()?;
            return Ok((false, format!("the case did not end within {CASE_TIMEOUT:?}")));
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    let log = fs::read_to_string(log_path)?;
    Ok((child.wait()?.success(), log.lines().next_back().unwrap_or_default().to_owned()))
}

/// Returns whether all cases passed.
pub async fn run_cases(cases: &[Case], options: &SuiteOptions) -> Result<bool> {
    ensure!(!cases.is_empty(), "the selected scenarios do not run with the selected load or suite");
    let sibling_path = std::env::current_exe()?.with_file_name("mergemesh");
    let binary = options.binary.clone().unwrap_or(sibling_path);
    ensure!(binary.is_file(), "{} does not exist; build it or pass --binary", binary.display());
    let needs_defective_build = cases.iter().any(Case::needs_defective_build);
    let defective_binary = needs_defective_build.then(build_defective_binary).transpose()?;
    let mut previous_binary = options.previous_binary.clone();
    if previous_binary.is_none()
        && cases.iter().any(|case| case.scenario.starts_on_previous_release)
    {
        previous_binary = Some(build_previous_binary()?);
    }
    let temporary_directory = TempDir::with_prefix("mergemesh-faults-")?;
    let root = options.output_directory.as_deref().unwrap_or(temporary_directory.path());
    fs::create_dir_all(root)?;

    let start = Instant::now();
    let run_and_report = async |case: &Case| {
        let (start, directory) = (Instant::now(), root.join(case.to_string()));
        let defective_binary = defective_binary.as_ref().filter(|_| case.needs_defective_build());
        let (has_passed, summary) = run_case(
            case,
            defective_binary.unwrap_or(&binary),
            previous_binary.as_deref(),
            &directory,
        )
        .await?;
        let result = if has_passed { "ok" } else { "FAILED" };
        println!("{result:<7}{case:<36}{:>4} s  {summary}", start.elapsed().as_secs());
        if has_passed && options.output_directory.is_none() {
            fs::remove_dir_all(directory)?;
        }
        anyhow::Ok(has_passed)
    };
    let job_count = options.job_count.map_or_else(compute_default_job_count, usize::from);
    let results = stream::iter(cases).map(run_and_report).buffer_unordered(job_count);
    let results: Vec<bool> = results.try_collect().await?;
    let passed_count = results.iter().filter(|&&has_passed| has_passed).count();
    println!("{passed_count} of {} cases passed in {} s", cases.len(), start.elapsed().as_secs());
    if passed_count < cases.len() && options.output_directory.is_none() {
        println!("the steps, histories and logs are in {}", temporary_directory.keep().display());
    }
    Ok(passed_count == cases.len())
}
