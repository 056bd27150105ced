//! Turns the path that a user gives into a payload, for `pool create`, `push` and `merge`.

use std::{
    env,
    fs::{self, File},
    os::fd::AsRawFd,
    path::PathBuf,
};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_checkpoint::{
    CheckpointError, Conversion, ConversionReport, Delta, Source, check_delta_content,
};
use rustix::io::Errno;

#[derive(Args, Clone, Copy)]
pub struct InputArguments {
    /// The input is a fine-tuned checkpoint: subtract the base. An adapter needs no flag
    #[arg(long)]
    pub checkpoint: bool,
    /// Accept a delta that looks like a checkpoint, a checkpoint that is far from the base or was
    /// trained from a merge, an adapter that is incomplete or names another base, and an input with
    /// another architecture or with other tied tensors than the base
    #[arg(long)]
    pub force: bool,
}

/// One safetensors file. A generated one has no name, so that a kill leaves no gigabytes behind.
pub struct PayloadFile {
    pub path: PathBuf,
    pub report: Option<ConversionReport>,
    _unnamed_file: Option<File>,
}

/// The directory is on disk, whereas the system's temporary directory may be in memory.
pub fn find_cache_directory() -> Option<PathBuf> {
    let get_path = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    get_path("MERGEMESH_CACHE_DIR")
        .or_else(|| Some(get_path("XDG_CACHE_HOME")?.join("mergemesh")))
        .or_else(|| Some(env::home_dir()?.join(".cache/mergemesh")))
}

pub fn create_cache_directory() -> Result<PathBuf> {
    let directory =
        find_cache_directory().context("there is no home directory; set MERGEMESH_CACHE_DIR")?;
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {directory:?}; set MERGEMESH_CACHE_DIR"))?;
    Ok(directory)
}

/// Returns a row for each part of an input that the merge lacks. Each value starts with `prefix`.
pub fn format_omissions(report: &ConversionReport, prefix: &str) -> Vec<Vec<String>> {
    let describe_names = |names: &[String]| match names {
        [] => None,
        [name] => Some(name.clone()),
        [name, others @ ..] => Some(format!("{name} and {} more", others.len())),
    };
    let tensors = [
        ("missing (zero delta)", describe_names(&report.missing_tensors)),
        ("ignored", describe_names(&report.ignored_tensors)),
    ];
    let files = report.file_differences.iter().map(|file| ("not adopted", Some(file.to_string())));
    (tensors.into_iter().chain(files))
        .filter_map(|(label, text)| Some(vec![format!("{label}:"), format!("{prefix}{}", text?)]))
        .collect()
}

impl PayloadFile {
    fn generate(write: impl FnOnce(&File) -> Result<Option<ConversionReport>>) -> Result<Self> {
        let directory = create_cache_directory()?;
        let file = tempfile::tempfile_in(&directory).map_err(|error| {
            let advice = match Errno::from_io_error(&error) {
                Some(Errno::MFILE) => "each converted input is an open file, so raise `ulimit -Hn`",
                _ => "set MERGEMESH_CACHE_DIR",
            };
            anyhow::Error::from(error).context(format!("cannot write to {directory:?}; {advice}"))
        })?;
        let report = write(&file)?;
        let path = format!("/proc/self/fd/{}", file.as_raw_fd()).into();
        Ok(Self { path, report, _unnamed_file: Some(file) })
    }

    pub fn write_delta(delta: &Delta, report: ConversionReport) -> Result<Self> {
        Self::generate(|file| Ok(delta.write_file(file).map(|()| Some(report))?))
    }

    /// Returns the tensors of `source` unchanged, with its shards joined.
    pub fn join_shards(source: &Source) -> Result<Self> {
        if let [path] = &source.list_shard_paths()[..]
            && !source.has_modules()
        {
            return Ok(Self { path: path.clone(), report: None, _unnamed_file: None });
        }
        Self::generate(|mut file| {
            source.write_canonical(&mut file).context("cannot join the shards")?;
            Ok(None)
        })
    }
}

impl InputArguments {
    pub fn needs_conversion(self, source: &Source) -> bool {
        self.checkpoint || source.is_adapter()
    }

    /// Returns the delta of a checkpoint or an adapter.
    pub fn create_delta(
        self,
        conversion: &Conversion,
    ) -> Result<(Delta, ConversionReport), CheckpointError> {
        if !self.force {
            conversion.check_plausibility()?;
            conversion.check_compatibility()?;
        }
        let (delta, report) = conversion.create_delta()?;
        check_delta_content(&delta, conversion.get_base_layout())?;
        Ok((delta, report))
    }
}
