//! One run of one scenario, in a process of its own.

use std::{fmt, path::Path};

use anyhow::{Context as _, Result};
use clap::{Args, ValueEnum};
use mergemesh_harness::{
    check::{Check, check_history},
    clock::{FOREVER, get_time},
    faults::{DownCause, Fault, FaultKind},
    history::History,
    run::Run,
};

use crate::{
    context::Context,
    defects::{DefectTest, find_defect_test},
    previous_release::PREVIOUS_BINARY_VARIABLE,
    scenarios::{Load, Scenario, Setup, find_scenario},
};

#[derive(Args, Clone, Copy)]
#[group(skip)]
pub struct Case {
    #[arg(value_parser = find_scenario)]
    pub scenario: &'static Scenario,
    pub load: Load,
    pub seed: u64,
    #[arg(long = "quick")]
    pub is_quick: bool,
    #[arg(long = "xfs")]
    pub uses_xfs: bool,
    #[arg(long = "defect", value_parser = find_defect_test)]
    pub defect_test: Option<&'static DefectTest>,
}

fn get_name(value: impl ValueEnum) -> String {
    value.to_possible_value().expect("no variant is skipped").get_name().to_owned()
}

impl fmt::Display for Case {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = self.defect_test.map_or(self.scenario.name, |test| test.defect.get_name());
        formatter.pad(&format!("{name}.{}.{}", get_name(self.load), self.seed))
    }
}

impl Case {
    pub fn needs_defective_build(&self) -> bool {
        self.defect_test.is_some() || self.scenario.needs_defective_build
    }

    pub fn format_arguments(&self) -> Vec<String> {
        let mut arguments =
            vec![self.scenario.name.into(), get_name(self.load), self.seed.to_string()];
        arguments.extend(self.is_quick.then(|| "--quick".into()));
        arguments.extend(self.uses_xfs.then(|| "--xfs".into()));
        arguments
            .extend(self.defect_test.map(|test| format!("--defect={}", test.defect.get_name())));
        arguments
    }

    /// Prints the steps, the verdict and, as the last line, a summary. Returns whether it passed.
    pub async fn run_scenario(
        &self,
        binary: &Path,
        output_directory: &Path,
        scratch_directory: &Path,
    ) -> Result<bool> {
        let mut setup = Setup::new(self.load, self.seed, self.is_quick);
        (self.scenario.configure)(&mut setup);
        setup.cluster.scratch_directory = Some(scratch_directory.to_owned());
        let (cluster, options) = (setup.cluster.clone(), setup.options.clone());
        let mut binary = binary.to_owned();
        if self.scenario.starts_on_previous_release {
            let previous = std::env::var_os(PREVIOUS_BINARY_VARIABLE);
            let previous =
                previous.with_context(|| format!("{PREVIOUS_BINARY_VARIABLE} is unset"))?;
            setup.upgrade_binary = Some(std::mem::replace(&mut binary, previous.into()));
        }
        let run = Run::create_local(&binary, cluster, options, output_directory)?;
        let mut context = Context::new(run, setup, self.uses_xfs)?;
        context.run.set_up().await.context("cannot set up the cluster")?;
        if let Some(test) = self.defect_test {
            for node in context.list_nodes() {
                context.enable_defect(node, test.defect)?;
            }
        }
        context
            .log_step(format!("start {self}, {}", context.setup.options.workload.recipe.strategy));
        context.start_load();
        // The history of a failed scenario is checked too, since it shows which promise broke.
        if let Err(error) = (self.scenario.run)(&context).await {
            context.require(false, || format!("{error:#}"));
        }
        context.stop_load().await?;
        let (mut failures, wrong_node) = (context.take_failures(), context.setup.wrong_node);
        let Context { run, disks: _disks, xfs_disks: _xfs_disks, .. } = context;
        let mut history = run.finish().await?;

        if let Some(node) = wrong_node {
            let failed_checks = check_history(&history)?.list_failed_checks();
            if failed_checks != [Check::OneModelPerDigest] {
                failures.push(format!("with the wrong node, {failed_checks:?} fail"));
            }
            exclude_versions(&mut history, node);
        }
        let verdict = check_history(&history)?;
        print!("{verdict}");
        let failed_checks = verdict.list_failed_checks();
        let failed_names = failed_checks.iter().map(|&check| get_name(check));
        let failed_names = failed_names.collect::<Vec<_>>().join(", ");
        if let Some(test) = self.defect_test {
            println!("expected {}; failed checks: {failed_names}", get_name(test.check));
            return Ok(failed_checks.contains(&test.check));
        }
        failures.extend((!failed_checks.is_empty()).then(|| format!("violated {failed_names}")));
        let guarded_responses = history.guarded_writes.iter().map(|write| &write.response);
        let responses = history.writes.iter().map(|write| &write.response).chain(guarded_responses);
        let acknowledged_count = responses.clone().filter(|r| r.is_acknowledged()).count();
        let version_count: usize = history.nodes.iter().map(|node| node.versions.len()).sum();
        let counts = format!(
            "{acknowledged_count} of {} requests acknowledged, {version_count} versions",
            responses.count()
        );
        println!("{}", failures.first().unwrap_or(&counts).replace('\n', " "));
        Ok(failures.is_empty())
    }
}

/// Removes what `node` served from the history. It still counts as a replica.
fn exclude_versions(history: &mut History, node: usize) {
    history.nodes[node].versions.clear();
    history.downloads.retain(|download| download.node != node);
    let kind = FaultKind::Down(node, DownCause::Killed);
    history.faults.push(Fault { start: get_time(), end: FOREVER, kind });
}
