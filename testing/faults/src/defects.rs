//! Deliberate defects, which show that the checks can fail. They exist only in a product built with
//! the feature `defects`.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, ensure};
use mergemesh_harness::check::Check;
use mergemesh_types::defects::Defect;

use crate::{context::Context, scenarios::Load};

pub const WORKSPACE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A scenario in which every node has `defect`.
pub struct DefectTest {
    pub defect: Defect,
    pub scenario: &'static str,
    pub load: Load,
    /// The check that must fail.
    pub check: Check,
}

const fn define_test(
    defect: Defect,
    scenario: &'static str,
    load: Load,
    check: Check,
) -> DefectTest {
    DefectTest { defect, scenario, load, check }
}

#[rustfmt::skip]
pub const DEFECT_TESTS: &[DefectTest] = &[
    define_test(Defect::AcknowledgeTwoCopies, "no-quorum", Load::Normal, Check::ThreeReplicas),
    define_test(Defect::SkipFsync, "power-loss", Load::Normal, Check::NoLostWrite),
    define_test(Defect::SkipDirectoryFsync, "power-loss", Load::Normal, Check::NoLostWrite),
    define_test(Defect::RetryFailedFsync, "fsync-errors", Load::Heavy, Check::NoLostWrite),
    define_test(Defect::RandomTags, "retry-across-partition", Load::Normal, Check::RetractionIsFinal),
    define_test(Defect::DropTombstone, "old-disk", Load::Normal, Check::RetractionIsFinal),
    define_test(Defect::PublishUnverified, "withheld-payload", Load::Normal, Check::PublishedWithPayload),
    define_test(Defect::SkipReadVerification, "bit-flips-running", Load::Normal, Check::DownloadMatchesHash),
    define_test(Defect::F32ArrivalOrder, "partition-regions", Load::Normal, Check::OneModelPerDigest),
    define_test(Defect::TrustOneStripeHash, "shared-wrong-owner", Load::Normal, Check::OneModelPerDigest),
    define_test(Defect::KeepReplacedLive, "slots-random-kills", Load::Heavy, Check::OnePerSlot),
    define_test(Defect::DropBeforeFetch, "withheld-replacement", Load::Normal, Check::NoGap),
    define_test(Defect::SelectStaged, "slots-random-kills", Load::Heavy, Check::StagedIsInvisible),
    define_test(Defect::RepeatSlotPush, "slot-order", Load::Normal, Check::WriteOrder),
    define_test(Defect::RollbackBeatsPush, "slots-across-partition", Load::Normal, Check::PushBeatsRollback),
    define_test(Defect::PartialRollback, "rollback", Load::Normal, Check::AtomicRollback),
    define_test(Defect::EvictConflictLoser, "slots-across-partition", Load::Normal, Check::InactiveIsKept),
    define_test(Defect::SkipReplacedRetention, "channel-moves", Load::Heavy, Check::ReplacedIsRetained),
    define_test(Defect::HideContestedChannel, "channel-moves", Load::Normal, Check::ChannelResolves),
];

pub fn find_defect_test(name: &str) -> Result<&'static DefectTest, String> {
    DEFECT_TESTS.iter().find(|test| test.defect.get_name() == name).ok_or_else(|| {
        let names: Vec<_> = DEFECT_TESTS.iter().map(|test| test.defect.get_name()).collect();
        format!("expected one of {}", names.join(", "))
    })
}

/// Builds the defective product under `target/defects/`, so that it replaces no other binary.
pub fn build_defective_binary() -> Result<PathBuf> {
    let directory = Path::new(WORKSPACE_PATH).canonicalize()?.join("target/defects");
    eprintln!("building the defective product in {}", directory.display());
    let mut command = Command::new(env!("CARGO"));
    // Otherwise rustup compiles a dependency with the toolchain that its own files name.
    command.envs(option_env!("RUSTUP_TOOLCHAIN").map(|name| ("RUSTUP_TOOLCHAIN", name)));
    command.args(["build", "--quiet", "--release", "--locked", "--bin", "mergemesh"]);
    command.args(["--features", "mergemesh-cli/defects", "--target-dir"]).arg(&directory);
    let status = command.current_dir(WORKSPACE_PATH).status()?;
    ensure!(status.success(), "{command:?} failed with {status}");
    Ok(directory.join("release/mergemesh"))
}

impl Context {
    /// Returns the file whose removal disables the defect.
    pub fn enable_defect(&self, node: usize, defect: Defect) -> Result<PathBuf> {
        self.log_step(format!("enable {} on node {node}", defect.get_name()));
        let path = defect.get_trigger_path(&self.get_cluster().get_data_directory(node));
        Ok(fs::write(&path, "").map(|()| path)?)
    }
}

#[cfg(test)]
mod tests {
    use memchr::memmem;
    use mergemesh_harness::product::find_or_build_binary;
    use strum::VariantArray;

    use super::*;
    use crate::{scenarios::find_scenario, storage::list_files};

    /// The compiler checks the injection points, but does not notice that one was deleted.
    #[test]
    fn every_defect_has_an_injection_point() {
        let paths = list_files(&Path::new(WORKSPACE_PATH).join("crates"));
        let sources: Vec<u8> = paths.iter().flat_map(|(path, _)| fs::read(path).unwrap()).collect();
        for defect in Defect::VARIANTS {
            let call = format!("Defect::{defect:?}.");
            assert!(memmem::find(&sources, call.as_bytes()).is_some(), "crates/ lacks {call}");
        }
    }

    #[test]
    fn every_defect_has_a_test_or_a_scenario_that_enables_it() {
        let paths = list_files(&Path::new(WORKSPACE_PATH).join("testing/faults/src/scenarios"));
        let sources: Vec<u8> = paths.iter().flat_map(|(path, _)| fs::read(path).unwrap()).collect();
        for &defect in Defect::VARIANTS {
            let is_enabled =
                memmem::find(&sources, format!("Defect::{defect:?})").as_bytes()).is_some();
            let has_test = DEFECT_TESTS.iter().any(|test| test.defect == defect);
            assert!(has_test || is_enabled, "no scenario enables {defect:?}");
        }
    }

    #[test]
    fn the_workspace_build_contains_no_defect() {
        let path = find_or_build_binary().unwrap();
        let binary = fs::read(&path).unwrap();
        for name in Defect::VARIANTS.iter().map(|defect| defect.get_name()) {
            assert!(memmem::find(&binary, name.as_bytes()).is_none(), "{path:?} contains {name}");
        }
    }

    #[test]
    fn every_defect_test_has_a_scenario() {
        for test in DEFECT_TESTS {
            assert!(find_scenario(test.scenario).is_ok(), "{} does not exist", test.scenario);
        }
    }
}
