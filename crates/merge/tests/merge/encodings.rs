//! The engine needs only [`PayloadReader`], and no canonical bytes behind it.

use std::{io, sync::Arc};

use mergemesh_merge::{
    AlignedBuffer, ElementRange, Engine, EngineOptions, PayloadReader, PayloadScan, PayloadTensor,
    ScanDigests, Tuning, VisitElements,
};
use mergemesh_tensor::{IngestError, Layout, MemorySink};
use mergemesh_types::Hash;

use crate::oracle::{STRATEGIES, generate_set};

/// Stores each tensor apart, as byte planes. Each tensor is one segment.
struct BytePlanes {
    layout: Layout,
    tensors: Vec<Vec<Vec<u8>>>,
}

impl BytePlanes {
    fn encode_payload(payload: &Vec<u8>) -> Self {
        let layout = Layout::read(payload).unwrap();
        let tensors = layout.get_tensors().iter().map(|tensor| {
            let bytes = &payload[tensor.range.start as usize..tensor.range.end as usize];
            let size = tensor.dtype.get_size();
            (0..size)
                .map(|plane| bytes.iter().skip(plane).step_by(size).copied().collect())
                .collect()
        });
        Self { tensors: tensors.collect(), layout }
    }

    fn decode_range(&self, range: &ElementRange<'_>) -> Vec<u8> {
        let planes = &self.tensors[range.tensor.index];
        let elements = range.elements.clone();
        elements.flat_map(|index| planes.iter().map(move |plane| plane[index as usize])).collect()
    }
}

impl PayloadReader for BytePlanes {
    fn start_scan<'a>(
        &'a self,
        _: &'a mut Vec<u8>,
    ) -> Result<Box<dyn PayloadScan + 'a>, IngestError> {
        Ok(Box::new(self))
    }

    fn read_elements<'a>(
        &self,
        ranges: &[ElementRange<'_>],
        _: &[u64],
        buffer: &'a mut AlignedBuffer,
    ) -> io::Result<&'a mut [u8]> {
        let bytes: Vec<u8> = ranges.iter().flat_map(|range| self.decode_range(range)).collect();
        let target = buffer.ensure_length(bytes.len());
        target.copy_from_slice(&bytes);
        Ok(target)
    }
}

impl PayloadScan for &BytePlanes {
    fn get_header(&self) -> &[u8] {
        self.layout.get_header()
    }

    fn get_canonical_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn count_segments(&self) -> usize {
        self.tensors.len()
    }

    fn scan_segment(
        &self,
        index: usize,
        tensors: &[PayloadTensor],
        _: &mut ScanDigests,
        _: &mut Vec<u8>,
        visit: &mut VisitElements<'_>,
    ) -> io::Result<()> {
        let Some(position) = tensors.iter().position(|tensor| tensor.index == index) else {
            return Ok(());
        };
        let tensor = &tensors[position];
        visit(
            position,
            0,
            &self.decode_range(&ElementRange { tensor, elements: 0..tensor.element_count }),
        )
    }
}

#[test]
fn payloads_in_another_stored_form_give_the_reference_bytes() {
    for (seed, strategy) in (0..16).zip(STRATEGIES.into_iter().cycle()) {
        let set = generate_set(&format!("{strategy} density=0.3"), seed, 1..40_000, 4);
        let open_payload = |hash: &Hash| -> io::Result<Arc<dyn PayloadReader>> {
            Ok(Arc::new(BytePlanes::encode_payload(&*set.get_payload(hash)?)))
        };
        let tuning = Tuning {
            bytes_per_thread: 1,
            max_buffered_tensor_size: Some(40_000),
            ..Tuning::default()
        };
        let options = EngineOptions { thread_count: 3, tuning, ..EngineOptions::default() };
        let (engine, sink) =
            (Engine::open(&set.recipe, &open_payload, options).unwrap(), MemorySink::default());
        engine.merge_set(&set.contributions, &open_payload, &sink).unwrap();
        assert!(sink.into_bytes() == set.run_reference().unwrap(), "{strategy}, seed {seed}");
    }
}
