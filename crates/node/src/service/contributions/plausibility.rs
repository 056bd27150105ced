//! Refuses a checkpoint that is pushed as a delta, which would double the merged weights.

use std::{io, sync::Arc};

use mergemesh_api::{ApiError, ErrorCode};
use mergemesh_checkpoint::{CheckpointError, check_delta_values};
use mergemesh_codec::{CanonicalSource, Container};
use mergemesh_tensor::{ChunkSource, IngestError, Layout};
use mergemesh_types::BlobFile;

use crate::{
    Node,
    service::upload::{DeltaRules, SampledUpload},
    threads::run_and_wait,
};

/// Follows the advice to pass `--force`.
pub(super) const FORCE_HINT: &str =
    "(force=true over HTTP; upgrade an earlier command line, which does not send it)";

/// An uploaded delta, and its sample if it has no file.
pub(super) type UploadedDelta = (BlobFile, Option<Arc<SampledUpload>>);

impl Node {
    /// Returns the canonical bytes of an upload, as far as the checks read them. It blocks.
    pub(super) fn open_upload(
        &self,
        (file, sample): UploadedDelta,
    ) -> Result<Arc<dyn ChunkSource>, IngestError> {
        if let Some(sample) = sample {
            return Ok(sample);
        }
        let (disk, storage) = (&self.0.components.disk, &self.0.components.storage);
        let reader = Arc::new(disk.blobs.open_lazy_reader(file)?);
        if file.blob.is_canonical() {
            return Ok(reader);
        }
        let container = Arc::new(Container::read(&*reader)?);
        let (decoder, _) = storage.open_decoder(reader, container, file.blob.get_base())?;
        Ok(Arc::new(CanonicalSource(Arc::new(decoder))))
    }

    /// It blocks.
    fn compare_with_base(
        &self,
        upload: UploadedDelta,
        rules: &DeltaRules,
    ) -> Result<(), CheckpointError> {
        let (_, base) = self.0.components.storage.open_base_source(&rules.base.get_payload_id())?;
        let delta = self.open_upload(upload).map_err(io::Error::other)?;
        let layout = Layout::read(&*delta).map_err(io::Error::other)?;
        check_delta_values((&*delta, &layout), (&*base, &rules.base_layout))
    }

    /// Fails if a sample of the upload is close to the base's values.
    pub(super) async fn check_plausibility(
        &self,
        upload: UploadedDelta,
        rules: DeltaRules,
    ) -> Result<(), ApiError> {
        let (node, file) = (self.clone(), upload.0);
        let check_upload = move || match node.compare_with_base(upload, &rules) {
            Ok(()) => Ok(()),
            Err(error @ CheckpointError::NotADelta(_)) => {
                let message = format!("{error} {FORCE_HINT}");
                Err(ApiError::new(ErrorCode::InvalidPayload, message))
            }
            Err(error) => {
                // This starts the repair if the base or the reference is the cause.
                for dependency in [rules.base].into_iter().chain(file.blob.get_reference()) {
                    node.0.components.storage.verify_held_file(&dependency.get_payload_id());
                }
                let message = format!("this node cannot compare the delta with the base: {error}");
                Err(ApiError::new(ErrorCode::CatchingUp, message))
            }
        };
        run_and_wait(check_upload).await
    }
}
