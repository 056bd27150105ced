//! Keeps the summary of each large payload's scan in a file of its own, so that no merge scans the
//! payload again, also after a restart. The files are a cache: they get no fsync, and a missing or
//! damaged one costs a scan.

use std::{collections::HashSet, fs, io, path::PathBuf, sync::Arc};

use mergemesh_merge::{
    AlignedBuffer, ElementRange, PayloadReader, PayloadScan, PayloadTensor, ScanSummary,
};
use mergemesh_store::{Purpose, TemporaryPath};
use mergemesh_tensor::IngestError;
use mergemesh_types::{BlobFile, Hash};

use super::Storage;
use crate::{blob::OpenPayload, disk::Disk};

const DIRECTORY_NAME: &str = "scans";
/// A smaller payload is scanned in about the time that its summary's file would take.
const MIN_PAYLOAD_SIZE: u64 = 1 << 20;

/// The files that describe a payload's file.
#[derive(Clone, Copy)]
pub(super) enum ScanFile {
    Summary,
    Binding,
}

impl ScanFile {
    const ALL: [Self; 2] = [Self::Summary, Self::Binding];

    fn format_name(self, file: &BlobFile) -> String {
        match self {
            Self::Summary => format!("{:016x}", file.file_id),
            Self::Binding => format!("{:016x}.binding", file.file_id),
        }
    }
}

/// It covers the stored hash too, so a summary never describes other bytes.
fn compute_checksum(file: BlobFile, bytes: &[u8]) -> Hash {
    Hash::hash_parts(&[&file.blob.hash.0, bytes])
}

impl Disk {
    fn get_scan_path(&self, file: BlobFile, kind: ScanFile) -> Option<PathBuf> {
        let path = || self.directory.get_path(DIRECTORY_NAME).join(kind.format_name(&file));
        (file.blob.get_payload().size >= MIN_PAYLOAD_SIZE).then(path)
    }

    pub(super) fn read_scan_file(&self, file: BlobFile, kind: ScanFile) -> Option<Vec<u8>> {
        let content = fs::read(self.get_scan_path(file, kind)?).ok()?;
        let (bytes, checksum) = content.split_last_chunk()?;
        (compute_checksum(file, bytes).0 == *checksum).then(|| bytes.to_vec())
    }

    /// Returns the guard that deletes the file, if it was written.
    pub(super) fn write_scan_file(
        &self,
        file: BlobFile,
        kind: ScanFile,
        bytes: &[u8],
    ) -> Option<TemporaryPath> {
        let path = self.get_scan_path(file, kind)?;
        let content = [bytes, &compute_checksum(file, bytes).0].concat();
        let guard = TemporaryPath::new(path.clone());
        let write_file = || fs::write(&path, &content);
        self.reserve.allocate_space(Purpose::Payload, content.len() as u64, write_file).ok()?;
        // A deletion of the payload's file may have come before this write.
        self.blobs.open_lazy_reader(file).ok().map(|_| guard)
    }

    fn read_summary(&self, file: BlobFile) -> Option<ScanSummary> {
        match self.pending_bindings.get_binding(file).and_then(|stored| stored.binding.summary) {
            Some(summary) => postcard::from_bytes(&summary.0).ok(),
            None => postcard::from_bytes(&self.read_scan_file(file, ScanFile::Summary)?).ok(),
        }
    }

    /// Returns the guard that deletes the summary, if it was written.
    pub fn write_summary(&self, file: BlobFile, summary: &ScanSummary) -> Option<TemporaryPath> {
        self.write_scan_file(file, ScanFile::Summary, &postcard::to_stdvec(summary).ok()?)
    }

    fn save_summary(&self, file: BlobFile, summary: &ScanSummary) {
        self.write_summary(file, summary).into_iter().for_each(TemporaryPath::keep_file);
    }

    /// Keeps an existing summary, which a binding may have confirmed and a merge may be reading.
    pub(super) fn save_first_summary(&self, file: BlobFile, summary: &ScanSummary) {
        if self.read_summary(file).is_none() {
            self.save_summary(file, summary);
        }
    }

    /// Deletes the summary and the binding. It must be called after the deletion of `file`.
    pub(super) fn delete_summary(&self, file: BlobFile) {
        for kind in ScanFile::ALL {
            self.get_scan_path(file, kind).map(fs::remove_file);
        }
    }

    /// Deletes every summary and binding but those of `kept_files`.
    pub fn delete_summaries<'a>(&self, kept_files: impl Iterator<Item = &'a BlobFile>) {
        let directory = self.directory.get_path(DIRECTORY_NAME);
        let kept_names: HashSet<String> =
            kept_files.flat_map(|file| ScanFile::ALL.map(|kind| kind.format_name(file))).collect();
        let _ = fs::create_dir_all(&directory);
        for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
            if !kept_names.contains(&*entry.file_name().to_string_lossy()) {
                let _ = fs::remove_file(entry.path());
            }
        }
    }
}

/// Adds the summary of `file` to its reader.
struct SummarizedReader {
    reader: Arc<dyn PayloadReader>,
    disk: Arc<Disk>,
    file: BlobFile,
}

impl PayloadReader for SummarizedReader {
    fn start_scan<'a>(
        &'a self,
        buffer: &'a mut Vec<u8>,
    ) -> Result<Box<dyn PayloadScan + 'a>, IngestError> {
        self.reader.start_scan(buffer)
    }

    fn read_elements<'a>(
        &self,
        ranges: &[ElementRange<'_>],
        checksums: &[u64],
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        self.reader.read_elements(ranges, checksums, buffer)
    }

    fn read_sample(&self, tensor: &PayloadTensor, visit: &mut dyn FnMut(&[u8])) -> io::Result<()> {
        self.reader.read_sample(tensor, visit)
    }

    fn get_max_factor_size(&self) -> u64 {
        self.reader.get_max_factor_size()
    }

    fn get_reference_hash(&self) -> Option<Hash> {
        self.reader.get_reference_hash()
    }

    fn load_summary(&self) -> Option<ScanSummary> {
        self.disk.read_summary(self.file)
    }

    fn save_summary(&self, summary: &ScanSummary) {
        self.disk.save_summary(self.file, summary);
    }
}

impl Storage {
    /// Returns the merge engine's view of `payload`.
    pub fn create_merge_reader(
        &self,
        OpenPayload { file, content, .. }: OpenPayload,
    ) -> Arc<dyn PayloadReader> {
        Arc::new(SummarizedReader { reader: content.into_reader(), disk: self.disk.clone(), file })
    }
}
