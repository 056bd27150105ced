//! Turns the path that a user gives into a payload, for `pool create`, `push` and `merge`.

use std::{
    env,
    fs::{self, File},
    os::fd::AsRawFd,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use clap::Args;
use mergemesh_api::PoolAddress;
use mergemesh_checkpoint::{
    Conversion, ConversionReport, ModelFiles, Source, check_delta, check_delta_content,
};
use mergemesh_client::Client;
use mergemesh_tensor::CheckpointReader;

use crate::output::format_fields;

#[derive(Args, Clone, Copy)]
pub struct InputArguments {
    /// The input is a fine-tuned checkpoint: subtract the base. An adapter needs no flag
    #[arg(long)]
    pub checkpoint: bool,
    /// Accept a delta that looks like a checkpoint, a checkpoint that is far from the base, and an
    /// input with another architecture or with embeddings that the base ties and it does not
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
fn create_cache_directory() -> Result<PathBuf> {
    let get_path = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let directory = get_path("MERGEMESH_CACHE_DIR")
        .or_else(|| Some(get_path("XDG_CACHE_HOME")?.join("mergemesh")))
        .or_else(|| Some(env::home_dir()?.join(".cache/mergemesh")))
        .context("there is no home directory; set MERGEMESH_CACHE_DIR")?;
    fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create {directory:?}; set MERGEMESH_CACHE_DIR"))?;
    Ok(directory)
}

impl PayloadFile {
    fn generate(write: impl FnOnce(&File) -> Result<Option<ConversionReport>>) -> Result<Self> {
        let directory = create_cache_directory()?;
        let file = tempfile::tempfile_in(&directory)
            .with_context(|| format!("cannot write to {directory:?}; set MERGEMESH_CACHE_DIR"))?;
        let report = write(&file)?;
        let path = format!("/proc/self/fd/{}", file.as_raw_fd()).into();
        Ok(Self { path, report, _unnamed_file: Some(file) })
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

    pub fn format_report(&self) -> Vec<Vec<String>> {
        let Some(report) = &self.report else { return Vec::new() };
        let counts =
            format!("{} changed, {} unchanged", report.changed_count, report.unchanged_count);
        let mut rows = format_fields!("tensors" => counts);
        let describe_names = |names: &[String]| match names {
            [] => None,
            [name] => Some(name.clone()),
            [name, others @ ..] => Some(format!("{name} and {} more", others.len())),
        };
        if let Some(names) = describe_names(&report.missing_tensors) {
            rows.extend(format_fields!("missing (zero delta)" => names));
        }
        if let Some(names) = describe_names(&report.ignored_tensors) {
            rows.extend(format_fields!("ignored" => names));
        }
        for difference in &report.file_differences {
            rows.extend(format_fields!("not adopted" => difference));
        }
        rows
    }
}

impl InputArguments {
    pub fn needs_conversion(self, source: &Source) -> bool {
        self.checkpoint || source.is_adapter()
    }

    /// Writes the delta between `base` and the checkpoint or adapter `source`. If `is_locked`, a
    /// lockfile's hashes decide whether it is the expected one.
    pub fn convert_source(
        self,
        source: &Source,
        base: &CheckpointReader,
        base_files: &ModelFiles,
        is_locked: bool,
    ) -> Result<PayloadFile> {
        let conversion = Conversion::new(base, base_files, source)?;
        if !self.force {
            conversion.check_plausibility()?;
        }
        if !self.force && !is_locked {
            conversion.check_compatibility()?;
        }
        let payload = PayloadFile::generate(|file| Ok(Some(conversion.write_delta(file)?)))?;
        if !is_locked {
            check_delta_content(&Source::open(&payload.path)?, base.get_layout())?;
        }
        Ok(payload)
    }

    /// Returns the delta that pushing `path` to `pool` uploads.
    pub async fn prepare_push(
        self,
        client: &Client,
        pool: &PoolAddress,
        path: &Path,
    ) -> Result<PayloadFile> {
        let source = Source::open(path)?;
        if self.needs_conversion(&source) {
            let cache_directory = create_cache_directory()?;
            let base_path = client.fetch_base(pool, &cache_directory.join("bases")).await?;
            let base_files = {
                let (directory, paths) = (tempfile::tempdir()?, source.list_model_files()?);
                ModelFiles::read(&client.fetch_files(pool, &paths, directory.path()).await?)?
            };
            let base = CheckpointReader::open(&[base_path])?;
            return self.convert_source(&source, &base, &base_files, false);
        }
        if !self.force {
            check_delta(&source, &client.get_base_sample(pool).await?)?;
        }
        PayloadFile::join_shards(&source)
    }
}
