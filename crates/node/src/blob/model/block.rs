//! The bytes of one chunk in memory, which every version that has them shares.
//!
//! A block's bytes never change, but its form does. A reader clones the current form, so it holds no
//! lock and never sees a partial change.

use std::{
    io,
    sync::{Arc, Weak},
};

use mergemesh_codec::{PatchDecoder, PatchEncoder};
use mergemesh_tensor::Layout;
use mergemesh_types::get_chunk_range;
use parking_lot::Mutex;

use super::buffers::{BufferPool, Extent, PatchAllocator};

/// Bounds the patches that one read decodes, and the recursion of a drop.
const MAX_CHAIN_LENGTH: usize = 16;
/// Each takes up to 3 MiB.
const MAX_IDLE_SCRATCH_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Scratch {
    pub decoder: PatchDecoder,
    pub encoder: PatchEncoder,
    pub buffers: [Vec<u8>; 2],
}

pub(super) fn use_scratch<T>(work: impl FnOnce(&mut Scratch) -> T) -> T {
    static IDLE_SCRATCHES: Mutex<Vec<Scratch>> = Mutex::new(Vec::new());
    let idle_scratch = IDLE_SCRATCHES.lock().pop();
    let mut scratch = idle_scratch.unwrap_or_default();
    let result = work(&mut scratch);
    let mut idle_scratches = IDLE_SCRATCHES.lock();
    if idle_scratches.len() < MAX_IDLE_SCRATCH_COUNT {
        idle_scratches.push(scratch);
    }
    result
}

struct Form {
    /// The chunk, or the patch from `reference` to it.
    bytes: Extent,
    reference: Option<Arc<Block>>,
}

pub(super) struct Block {
    form: Mutex<Arc<Form>>,
    /// The block of an earlier version that is a patch against this one.
    dependent: Mutex<Weak<Block>>,
}

/// What the blocks of one model need for [`Block::expand_patch`].
pub(super) struct Expansion<'a> {
    pub pool: &'a Arc<BufferPool>,
    pub layout: &'a Layout,
    pub patches: PatchAllocator,
    /// The buffers that it may take beyond the limit. Each is returned when the reference is freed.
    pub max_excess_count: isize,
}

impl Block {
    /// `bytes` is the chunk, or the patch from `reference` to it.
    pub fn new(bytes: Extent, reference: Option<Arc<Block>>) -> Arc<Self> {
        let form = Mutex::new(Arc::new(Form { bytes, reference }));
        Arc::new(Self { form, dependent: Mutex::default() })
    }

    fn get_form(&self) -> Arc<Form> {
        self.form.lock().clone()
    }

    fn set_form(&self, form: Form) {
        let _old_form = std::mem::replace(&mut *self.form.lock(), Arc::new(form));
    }

    /// Returns this block's form and those of its references. Only the last is no patch.
    fn list_forms(&self) -> Vec<Arc<Form>> {
        let get_next = |form: &Arc<Form>| Some(form.reference.as_ref()?.get_form());
        std::iter::successors(Some(self.get_form()), get_next).collect()
    }

    pub fn can_be_reference(&self) -> bool {
        self.list_forms().len() < MAX_CHAIN_LENGTH
    }

    fn count_dependents(&self) -> usize {
        let get_dependent = |block: &Self| block.dependent.lock().upgrade();
        std::iter::successors(get_dependent(self), |block| get_dependent(block)).count()
    }

    pub fn visit_bytes<T>(&self, visit: impl FnOnce(&[u8]) -> io::Result<T>) -> io::Result<T> {
        let forms = self.list_forms();
        let (plain, patches) = forms.split_last().expect("a block has a form");
        if patches.is_empty() {
            return visit(&plain.bytes);
        }
        use_scratch(|Scratch { decoder, buffers: [bytes, _], .. }| {
            plain.bytes.clone_into(bytes);
            patches.iter().rev().try_for_each(|patch| decoder.apply_patch(&patch.bytes, bytes))?;
            visit(bytes)
        })
    }

    /// Turns a patch into the plain bytes of chunk `index`, and returns false if there is no buffer for
    /// them. A reference that an earlier version still has becomes a patch against this block.
    ///
    /// Only the blocks of the newest published version may be expanded, by one thread for each index.
    /// The references then have no cycle.
    pub fn expand_patch(self: &Arc<Self>, index: u32, expansion: &Expansion) -> io::Result<bool> {
        let Expansion { pool, layout, patches, max_excess_count } = expansion;
        let form = self.get_form();
        let Some(reference) = &form.reference else { return Ok(true) };
        if !reference.expand_patch(index, expansion)? {
            return Ok(false);
        }
        let old_form = reference.get_form();
        let old = &old_form.bytes;
        let Some(mut bytes) = pool.allocate_buffer(old.len(), -max_excess_count) else {
            return Ok(false);
        };
        let reverse_patch = use_scratch(|Scratch { decoder, encoder, buffers: [patch, _] }| {
            decoder.write_target(&form.bytes, old, &mut bytes)?;
            if Arc::strong_count(reference) == 1 || reference.count_dependents() >= MAX_CHAIN_LENGTH
            {
                return io::Result::Ok(None);
            }
            let offset = get_chunk_range(layout.get_size(), index).start;
            patch.clear();
            encoder.write_patch(layout, offset, &bytes, old, patch);
            Ok(patches.store_patch(pool, patch, -2 * max_excess_count))
        })?;
        self.set_form(Form { bytes, reference: None });
        if let Some(bytes) = reverse_patch {
            reference.set_form(Form { bytes, reference: Some(self.clone()) });
            *self.dependent.lock() = Arc::downgrade(reference);
        }
        Ok(true)
    }
}
