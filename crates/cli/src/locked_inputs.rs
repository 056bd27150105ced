//! Finds the contributions of a lockfile among the inputs of `merge`. The lockfile does not say how
//! an input was converted, so every conversion is tried, and the payload hashes select among them.

use std::{collections::BTreeSet, sync::Arc};

use anyhow::Result;
use mergemesh_checkpoint::{Conversion, ModelFiles, Source};
use mergemesh_codec::compute_payload_hash;
use mergemesh_merge::Manifest;
use mergemesh_tensor::{CheckpointReader, ChunkSource};
use mergemesh_types::Hash;

use crate::{client::parent::Parent, prepare::PayloadFile};

pub struct LockedInputs<'a> {
    base: &'a Source,
    base_files: ModelFiles,
    /// The payloads of the lockfile that no input has given yet.
    missing_hashes: BTreeSet<Hash>,
    thread_count: usize,
}

impl<'a> LockedInputs<'a> {
    pub fn new(manifest: &Manifest, base: &'a Source, thread_count: usize) -> Result<Self> {
        let missing_hashes = manifest.contributions.iter().map(|it| it.payload_hash).collect();
        Ok(Self { base, base_files: base.read_model_files()?, missing_hashes, thread_count })
    }

    /// Returns whether `payload` is a missing one, which it then no longer is.
    pub fn claim_payload(&mut self, payload: &dyn ChunkSource) -> Result<bool> {
        Ok(!self.missing_hashes.is_empty()
            && self.missing_hashes.remove(&compute_payload_hash(payload, self.thread_count)?))
    }

    /// Adds to `files` the missing payloads that are `source` minus `start`.
    fn convert_source(
        &mut self,
        source: &Source,
        start: &Arc<CheckpointReader>,
        files: &mut Vec<PayloadFile>,
    ) -> Result<()> {
        let mut conversion = Conversion::new(start, &self.base_files, source)?;
        if conversion.has_running_statistics() {
            conversion.set_original_base(self.base.get_reader().clone());
        }
        let mut deltas = vec![conversion.create_delta()?];
        // A lockfile may name the contribution that an earlier release made of this input.
        if conversion.disable_base_rounding()? {
            deltas.push(conversion.create_delta()?);
        }
        for (delta, report) in deltas {
            if self.claim_payload(&delta)? {
                files.push(PayloadFile::write_delta(&delta, report)?);
            }
        }
        Ok(())
    }

    /// Returns the missing payloads that are `source` minus the base or one of `parents`, and the
    /// first error of a conversion. That error matters only if a payload stays missing.
    pub fn list_conversions(
        &mut self,
        source: &Source,
        parents: &[Parent],
    ) -> (Vec<PayloadFile>, Option<anyhow::Error>) {
        let (mut files, mut first_error) = (Vec::new(), None);
        for start in [self.base.get_reader()].into_iter().chain(parents.iter().map(|it| &it.model))
        {
            if !self.missing_hashes.is_empty() {
                first_error = first_error.or(self.convert_source(source, start, &mut files).err());
            }
        }
        (files, first_error)
    }
}
