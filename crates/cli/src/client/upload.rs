//! Turns the input of `push` into an upload, with as little of the pool's base as that needs.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Result, ensure};
use mergemesh_api::PoolAddress;
use mergemesh_checkpoint::{CheckpointError, ConversionReport, ModelFiles, Source, check_delta};
use mergemesh_client::{BaseReference, Client, Upload};
use mergemesh_codec::{Base, EncodeOptions, PayloadSource, compute_payload_hash};
use mergemesh_tensor::{CheckpointReader, ChunkSource, Dtype};

use crate::{
    output::format_fields,
    prepare::{InputArguments, create_cache_directory, find_cache_directory, format_omissions},
};

const BASE_DIRECTORY: &str = "bases";
const FILE_DIRECTORY: &str = "files";
/// For a delta this much smaller than the base, verifying the base takes longer than it saves.
const MAX_BASE_RATIO: u64 = 4;

fn open_file(path: PathBuf) -> Result<Arc<CheckpointReader>> {
    Ok(Arc::new(CheckpointReader::open(&[path])?))
}

fn open_local_base(path: &Path, expected: &BaseReference) -> Result<Arc<CheckpointReader>> {
    let reader = Source::open_base(path)?.get_reader().clone();
    let hash = compute_payload_hash(&*reader, 0).map_err(CheckpointError::from)?;
    let cause = format!("its hash is {hash}, and that of the pool's base is {}", expected.hash);
    ensure!(hash == expected.hash, CheckpointError::InvalidFile { path: path.into(), cause });
    Ok(reader)
}

fn create_upload(
    source: Arc<dyn PayloadSource>,
    reference: &BaseReference,
    base: Option<Arc<CheckpointReader>>,
) -> Result<Upload> {
    let payload_hash = compute_payload_hash(&*source, 0).map_err(CheckpointError::from)?;
    let base =
        base.map(|base| Base::new(reference.hash, Arc::new(base.get_layout().clone()), base));
    Ok(Upload { source, payload_hash, options: EncodeOptions { base, ..Default::default() } })
}

/// Returns what pushing `path` to `pool` uploads. `base_path` is a local copy of the pool's base.
pub async fn prepare_upload(
    client: &Client,
    pool: &PoolAddress,
    path: &Path,
    input: InputArguments,
    base_path: Option<&Path>,
) -> Result<(Upload, Option<ConversionReport>)> {
    let source = Source::open(path)?;
    let reference = client.get_base_reference(pool).await?;
    let mut base = base_path.map(|path| open_local_base(path, &reference)).transpose()?;
    if !input.needs_conversion(&source) {
        if !input.force {
            check_delta(&source, &client.get_base_sample(pool).await?)?;
        }
        // An F32 delta may be a checkpoint's, which the base makes smaller. That is not worth a download.
        let tensors = source.get_reader().get_layout().get_tensors();
        if base.is_none()
            && source.get_reader().get_size() * MAX_BASE_RATIO >= reference.size
            && tensors.iter().any(|tensor| tensor.dtype == Dtype::F32)
            && let Some(directory) = find_cache_directory()
        {
            let path = reference.find_cached_copy(&directory.join(BASE_DIRECTORY)).await;
            base = path.map(open_file).transpose()?;
        }
        return Ok((create_upload(source.get_reader().clone(), &reference, base)?, None));
    }

    let (directory, paths) = (create_cache_directory()?, source.list_model_files()?);
    let base_files = ModelFiles::read(
        &client.fetch_files(pool, &paths, &directory.join(FILE_DIRECTORY)).await?,
    )?;
    if base.is_none() && source.is_adapter() {
        // Factors need only the base's names and shapes. Saved modules need its values.
        let layout =
            Arc::new(CheckpointReader::for_layout(client.fetch_base_layout(&reference).await?));
        match input.create_delta(&source, &layout, &base_files, false) {
            Err(CheckpointError::Io(error)) if error.kind() == io::ErrorKind::Unsupported => {}
            result => {
                let (delta, report) = result?;
                return Ok((create_upload(Arc::new(delta), &reference, None)?, Some(report)));
            }
        }
    }
    let base = match base {
        Some(base) => base,
        None => open_file(client.fetch_base(&reference, &directory.join(BASE_DIRECTORY)).await?)?,
    };
    let (delta, report) = input.create_delta(&source, &base, &base_files, false)?;
    Ok((create_upload(Arc::new(delta), &reference, Some(base))?, Some(report)))
}

pub fn format_report(report: &ConversionReport) -> Vec<Vec<String>> {
    let counts = format!("{} changed, {} unchanged", report.changed_count, report.unchanged_count);
    let mut rows = format_fields!("tensors" => counts);
    rows.extend(format_omissions(report, ""));
    rows
}
