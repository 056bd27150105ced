//! Deliberate defects, which show that the checks can fail. They are substituted into a copy of
//! the source. In that build, a defect is active on a node while the file `DATA_DIR.DEFECT` exists.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Result, bail, ensure};
use mergemesh_harness::check::Check;
use walkdir::WalkDir;

use crate::{context::Context, scenarios::Load};

const WORKSPACE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

pub struct Defect {
    pub name: &'static str,
    pub scenario: &'static str,
    pub load: Load,
    /// The check that must fail.
    pub check: Check,
}

const fn define_defect(
    name: &'static str,
    scenario: &'static str,
    load: Load,
    check: Check,
) -> Defect {
    Defect { name, scenario, load, check }
}

pub const DEFECTS: &[Defect] = &[
    define_defect("acknowledge-two-copies", "no-quorum", Load::Normal, Check::ThreeReplicas),
    define_defect("skip-fsync", "power-loss", Load::Normal, Check::NoLostWrite),
    define_defect("skip-directory-fsync", "power-loss", Load::Normal, Check::NoLostWrite),
    define_defect("retry-failed-fsync", "fsync-errors", Load::Heavy, Check::NoLostWrite),
    define_defect("random-tags", "retry-across-partition", Load::Normal, Check::RetractionIsFinal),
    define_defect("drop-tombstone", "old-disk", Load::Normal, Check::RetractionIsFinal),
    define_defect(
        "publish-unverified",
        "withheld-payload",
        Load::Normal,
        Check::PublishedWithPayload,
    ),
    define_defect(
        "skip-read-verification",
        "bit-flips-running",
        Load::Normal,
        Check::DownloadMatchesHash,
    ),
    define_defect("f32-arrival-order", "partition-regions", Load::Normal, Check::OneModelPerDigest),
];

pub fn find_defect(name: &str) -> Result<&'static Defect, String> {
    DEFECTS.iter().find(|defect| defect.name == name).ok_or_else(|| {
        let names: Vec<_> = DEFECTS.iter().map(|defect| defect.name).collect();
        format!("expected one of {}", names.join(", "))
    })
}

enum Edit {
    /// Appends to the file that has the anchor.
    Append(&'static str),
    /// Inserts at the start of the function whose signature starts with the anchor.
    Prepend(&'static str),
    Replace(&'static str),
}

/// Each is a crate, an anchor that occurs once in its `src/`, and an edit. In the new code,
/// `is_active` stands for `mergemesh_types::is_defect_active`.
#[rustfmt::skip]
const SUBSTITUTIONS: &[(&str, &str, Edit)] = &[
    ("types", "mod hash;", Edit::Append(include_str!("../defects/switch.rs"))),
    ("cli", "fn main(", Edit::Append(include_str!("../defects/fsync.rs"))),
    // Names another member as the third replica, without waiting for it.
    ("protocol", "write.list_finished_nodes();", Edit::Replace(
        r#"{
            let (mut ids, spans_regions) = write.list_finished_nodes();
            if ids.len() == 2 && is_active("acknowledge-two-copies") {
                let other = self.iter_members().map(|m| m.0.node_id).find(|id| !ids.contains(id));
                ids.extend(other);
            }
            (ids, spans_regions)
        };"#,
    )),
    // Each add record is a tag of its own, and a retraction removes only the earlier ones.
    ("crdt", "fn apply_add(", Edit::Prepend(
        r#"if is_active("random-tags") {
            self.update_element(add.payload.hash, |element| {
                element.retraction.take_if(|other| other.1.get_sort_key() < record.get_sort_key());
            });
        }"#,
    )),
    // With `drop-tombstone`, a tombstone expires unless it arrives within 3 seconds.
    ("crdt", "fn apply_retraction(", Edit::Prepend(
        r#"let tag = self.get_tag(&derive_contribution_id(&payload_hash, revision));
        let is_later = |(add, _): (&Record, Add)| add.get_sort_key() > record.get_sort_key();
        let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        if is_active("random-tags") && tag.is_some_and(|tag| tag.decode_adds().any(is_later))
            || is_active("drop-tombstone") && now_ms > record.get_sort_key().0 + 3000
        {
            return;
        }"#,
    )),
    // A contribution is ready once its record arrives, and the base stands in for its payload.
    ("protocol", "|| publisher.is_ready(&contribution_id)", Edit::Replace(
        r#"|| publisher.is_ready(&contribution_id) || is_active("publish-unverified")"#,
    )),
    ("node", "fn open_blob(", Edit::Prepend(
        r#"let hash = &{
            let core = &self.lock_state().core;
            let base = core.get_pools().iter_existing().map(|pool| pool.1.base.hash).next();
            let is_missing = is_active("publish-unverified") && core.get_file(hash).is_none();
            base.filter(|_| is_missing).unwrap_or(*hash)
        };"#,
    )),
    ("store", "!= *expected_hash", Edit::Replace(
        r#"!= *expected_hash && !is_active("skip-read-verification")"#,
    )),
    // The wrong models replace the bytes of a finished model file, whatever engine merged it.
    ("node", "fn run_merge(", Edit::Prepend(include_str!("../defects/f32_sum.rs"))),
    ("store", "fn into_reader(", Edit::Prepend(include_str!("../defects/wrong_model.rs"))),
    ("node", "fn encode_greeting(", Edit::Prepend(
        r#"let version = version + u32::from(is_active("other-protocol-version"));"#,
    )),
    ("node", "fn take_greeting(", Edit::Prepend(
        r#"let own_version = PROTOCOL_VERSION + u32::from(is_active("other-protocol-version"));"#,
    )),
    ("node", "if version != PROTOCOL_VERSION", Edit::Replace("if version != own_version")),
];

/// Returns the workspace's files by relative path, with the substitutions applied.
fn read_defective_sources() -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let (root, mut files) = (Path::new(WORKSPACE_PATH), BTreeMap::new());
    let is_source = |entry: &walkdir::DirEntry| {
        let name = entry.file_name().to_string_lossy();
        let is_included =
            ["crates", "docs", "testing"].contains(&&*name) || name.starts_with("Cargo.");
        if entry.depth() == 1 { is_included } else { name != "target" }
    };
    for entry in WalkDir::new(root).into_iter().filter_entry(is_source) {
        let entry = entry?;
        if entry.file_type().is_file() {
            files.insert(entry.path().strip_prefix(root)?.to_owned(), fs::read(entry.path())?);
        }
    }
    for (package, anchor, edit) in SUBSTITUTIONS {
        let directory = format!("crates/{package}/src");
        let sources = files.iter().filter(|(path, _)| path.starts_with(&directory));
        let matches = sources.flat_map(|(path, bytes)| {
            memchr::memmem::find_iter(bytes, anchor).map(|offset| (path.clone(), offset))
        });
        let [(path, offset)] = &matches.collect::<Vec<_>>()[..] else {
            bail!("{anchor:?} must occur once in {directory}; update {}", file!());
        };
        let source = files.get_mut(path).expect("the path is a key");
        let (range, code) = match edit {
            Edit::Append(code) => (source.len()..source.len(), code),
            Edit::Replace(code) => (*offset..offset + anchor.len(), code),
            Edit::Prepend(code) => {
                let length = memchr::memmem::find(&source[*offset..], b"{\n").unwrap_or(0) + 2;
                (offset + length..offset + length, code)
            }
        };
        source.splice(
            range,
            code.replace("is_active(", "mergemesh_types::is_defect_active(").bytes(),
        );
    }
    Ok(files)
}

/// Builds the defective product under `target/defects/`, apart from every real build.
pub fn build_defective_binary() -> Result<PathBuf> {
    let directory = Path::new(WORKSPACE_PATH).canonicalize()?.join("target/defects");
    let (source_directory, files) = (directory.join("source"), read_defective_sources()?);
    for entry in WalkDir::new(&source_directory).contents_first(true).into_iter().flatten() {
        let relative_path = entry.path().strip_prefix(&source_directory)?;
        if !files.keys().any(|path| path.starts_with(relative_path)) {
            let remove = if entry.file_type().is_dir() { fs::remove_dir } else { fs::remove_file };
            remove(entry.into_path())?;
        }
    }
    for (relative_path, bytes) in &files {
        let path = source_directory.join(relative_path);
        // An unchanged file keeps its modification time, so cargo does not rebuild it.
        if fs::read(&path).ok().as_ref() != Some(bytes) {
            fs::create_dir_all(path.parent().expect("the path has a file name"))?;
            fs::write(path, bytes)?;
        }
    }
    eprintln!("building the defective product in {}", directory.display());
    let mut command = Command::new(env!("CARGO"));
    command.args(["build", "--quiet", "--release", "--locked", "--bin", "mergemesh"]);
    command.arg("--target-dir").arg(&directory).current_dir(source_directory);
    ensure!(command.status()?.success(), "the defective build failed; update {}", file!());
    Ok(directory.join("release/mergemesh"))
}

impl Context {
    /// Returns the file whose removal disables the defect.
    pub fn enable_defect(&self, node: usize, name: &str) -> Result<PathBuf> {
        self.log_step(format!("enable {name} on node {node}"));
        let path = self.get_cluster().get_data_directory(node).with_extension(name);
        Ok(fs::write(&path, "").map(|()| path)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenarios::find_scenario;

    #[test]
    fn every_substitution_applies_and_every_defect_has_code_and_a_scenario() {
        let files = read_defective_sources().unwrap();
        let product_files = files.iter().filter(|(path, _)| !path.starts_with("testing/faults"));
        let product: Vec<u8> = product_files.flat_map(|(_, bytes)| bytes).copied().collect();
        for defect in DEFECTS {
            let call = format!("is_defect_active({:?})", defect.name);
            assert!(memchr::memmem::find(&product, call.as_bytes()).is_some(), "{call} is missing");
            assert!(find_scenario(defect.scenario).is_ok(), "{}", defect.scenario);
        }
    }
}
