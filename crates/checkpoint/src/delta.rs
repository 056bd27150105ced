//! The delta of a checkpoint or an adapter, which is computed wherever it is read. Each element is
//! computed alone, so threads cannot change its bits.

use std::{
    cell::RefCell, collections::BTreeMap, fs::File, io, ops::Range, os::unix::fs::FileExt,
    sync::Arc,
};

use mergemesh_codec::{
    FactorCache, Factors, PayloadSource, read_canonical_range, subtract_elements,
};
use mergemesh_merge::AlignedBuffer;
use mergemesh_tensor::{
    ChunkSource, Dtype, FloatDtype, Layout, PayloadError, TensorSpec, chunk::fill_chunk,
};
use mergemesh_types::{count_chunks, get_chunk_range};
use rayon::prelude::*;

use crate::{
    adapter::{DoraFactors, Product},
    conversion::Update,
    error::Result,
    rounding::select_origin,
    tensors::{FloatTensor, Part, find_overlaps, round_values},
};

/// The rows of a product that one tensor of the delta uses.
struct Term {
    product: Product,
    rows: Range<u64>,
    /// Terms with the same factors have the same index.
    cache_index: usize,
    dora: Option<DoraFactors>,
}

/// How one tensor of the delta is computed.
struct Change {
    base: FloatTensor,
    replacement: Option<FloatTensor>,
    /// The dtype that the base is rounded to before it is subtracted from `replacement`.
    rounding_dtype: Option<FloatDtype>,
    terms: Vec<Part<Term>>,
    /// Whether the tensor is exactly its only term, and can be encoded as that term's factors.
    is_low_rank: bool,
}

/// The canonical form of a delta. A read of an element that is not finite fails with a
/// [`PayloadError`] inside its `io::Error`, which a [`crate::CheckpointError`] unwraps.
pub struct Delta {
    layout: Layout,
    /// One for each tensor of `layout`.
    changes: Vec<Change>,
    factors: FactorCache,
    /// Whether a merged version is subtracted, and not the base that an encoder has.
    has_parent: bool,
}

/// Fills `output` with the elements of `checkpoint - base` from index `start` on.
fn subtract_tensors(
    checkpoint: &FloatTensor,
    base: &FloatTensor,
    start: u64,
    output: &mut [u8],
) -> io::Result<()> {
    thread_local! {
        static BUFFERS: RefCell<[AlignedBuffer; 2]> = RefCell::default();
    }
    BUFFERS.with_borrow_mut(|[values, base_values]| {
        let range = start..start + output.len() as u64 / 4;
        let values = (checkpoint.dtype, checkpoint.read_into(&range, values)?);
        subtract_elements(values, (base.dtype, base.read_into(&range, base_values)?), output);
        Ok(())
    })
}

impl Term {
    fn load_factors(&self, cache: &FactorCache) -> io::Result<Arc<Factors>> {
        cache.get_or_load(self.cache_index, || self.product.load_rows(self.rows.clone()))
    }
}

/// Returns the rows of a product that are the whole of `update`, if there are such rows.
fn find_exact_rows(update: &Update) -> Option<Range<u64>> {
    let (None, [Part { range, source, offset }]) = (&update.replacement, &update.products[..])
    else {
        return None;
    };
    let (tensor, column_count) = (update.base.get_tensor(), source.update.get_matrix_shape()[1]);
    let is_exact = source.update.magnitude.is_none()
        && *range == (0..tensor.count_elements())
        && tensor.shape[0] * column_count == range.end
        && offset % column_count == 0;
    is_exact.then(|| offset / column_count..offset / column_count + tensor.shape[0])
}

impl Change {
    /// `cache_indexes` numbers the distinct factors of a delta.
    fn new(update: Update, cache_indexes: &mut BTreeMap<[u64; 4], usize>) -> Self {
        let exact_rows = find_exact_rows(&update);
        let create_term = |Part { range, source: product, offset }: Part<Product>| {
            let [row_count, column_count] = product.update.get_matrix_shape();
            let rows = exact_rows.clone().unwrap_or(0..row_count);
            let address = Arc::as_ptr(&product.update).addr() as u64;
            let (key, next_index) =
                ([address, product.matrix_index, rows.start, rows.end], cache_indexes.len());
            let cache_index = *cache_indexes.entry(key).or_insert(next_index);
            let offset = offset - rows.start * column_count;
            Part { range, offset, source: Term { product, rows, cache_index, dora: None } }
        };
        let terms = update.products.into_iter().map(create_term).collect();
        Self {
            base: update.base,
            replacement: update.replacement,
            rounding_dtype: update.start_dtype,
            terms,
            is_low_rank: exact_rows.is_some(),
        }
    }

    /// Reads the base's tensor if a term is DoRA's.
    fn compute_norms(&mut self, cache: &FactorCache) -> io::Result<()> {
        let weights = self.replacement.as_ref().unwrap_or(&self.base);
        for Part { range, source: term, offset } in &mut self.terms {
            if let Some(magnitude) = &term.product.update.magnitude {
                let part =
                    Part { range: range.clone(), source: term.product.clone(), offset: *offset };
                let (factors, magnitudes) = (term.load_factors(cache)?, magnitude.read_all()?);
                term.dora = Some(DoraFactors::compute(&part, &factors, &magnitudes, weights)?);
            }
        }
        Ok(())
    }

    /// Returns what is subtracted from each of `values`, which replace the elements in `range`.
    fn read_origins(&self, range: Range<u64>, values: &[f32]) -> io::Result<Vec<f32>> {
        let mut origins = self.base.read_values(range)?;
        if let Some(dtype) = self.rounding_dtype {
            let mut rounded = origins.clone();
            round_values(&mut rounded, dtype);
            for ((origin, &value), rounded) in origins.iter_mut().zip(values).zip(rounded) {
                *origin = select_origin(value, *origin, rounded);
            }
        }
        Ok(origins)
    }

    fn subtract_rounded_base(
        &self,
        replacement: &FloatTensor,
        start: u64,
        output: &mut [u8],
    ) -> io::Result<()> {
        let range = start..start + output.len() as u64 / 4;
        let values = replacement.read_values(range.clone())?;
        let pairs = values.iter().zip(self.read_origins(range, &values)?);
        for (element, (value, origin)) in output.as_chunks_mut().0.iter_mut().zip(pairs) {
            *element = if origin.is_finite() { value - origin + 0.0 } else { 0.0 }.to_le_bytes();
        }
        Ok(())
    }

    fn is_untrained_dora(&self) -> bool {
        let is_untrained =
            |part: &Part<Term>| part.source.dora.as_ref().is_some_and(|dora| !dora.is_trained);
        self.replacement.is_none() && self.terms.iter().all(is_untrained)
    }

    /// Fills `output` with the elements in `range`, which are the elements `term_range` of `term`.
    fn compute_term(
        &self,
        (term, term_range): (&Term, Range<u64>),
        factors: &Factors,
        range: Range<u64>,
        output: &mut [u8],
    ) -> io::Result<()> {
        if self.replacement.is_none() || term.dora.is_some() {
            factors.expand_elements(term_range.start, output);
        }
        if self.replacement.is_none() && term.dora.is_none() {
            return Ok(());
        }
        let values = self.replacement.as_ref().map(|t| t.read_values(range.clone())).transpose()?;
        let base_values = self.read_origins(range, values.as_deref().unwrap_or_default())?;
        let pairs = values.as_ref().unwrap_or(&base_values).iter().zip(&base_values);
        let elements = output
            .as_chunks_mut()
            .0
            .iter_mut()
            .zip(pairs.map(|(&v, &b)| (f64::from(v), f64::from(b))));
        if let Some(dora) = &term.dora {
            for (index, (element, (value, base))) in term_range.zip(elements) {
                let weight = value + f64::from(f32::from_le_bytes(*element));
                *element = ((dora.get_multiplier(index) * weight - base) as f32).to_le_bytes();
            }
        } else {
            for (product, (element, (value, base))) in
                factors.multiply_range(term_range).into_iter().zip(elements)
            {
                // A merge copies the base's non-finite elements, such as a mask's -infinity.
                let difference = if base.is_finite() { value - base } else { 0.0 };
                *element = ((product + difference) as f32).to_le_bytes();
            }
        }
        Ok(())
    }

    /// Fills `output` with the tensor's elements from index `start` on.
    fn compute_elements(
        &self,
        cache: &FactorCache,
        start: u64,
        output: &mut [u8],
    ) -> io::Result<()> {
        match &self.replacement {
            Some(replacement) if self.rounding_dtype.is_some() => {
                self.subtract_rounded_base(replacement, start, output)?
            }
            Some(replacement) => subtract_tensors(replacement, &self.base, start, output)?,
            None if self.is_low_rank => {}
            None => output.fill(0),
        }
        for (term, term_range, positions) in
            find_overlaps(&self.terms, start..start + output.len() as u64 / 4)
        {
            let range = start + positions.start as u64..start + positions.end as u64;
            let output = &mut output[4 * positions.start..4 * positions.end];
            self.compute_term((term, term_range), &*term.load_factors(cache)?, range, output)?;
        }
        Ok(())
    }
}

impl Delta {
    pub(crate) fn new(mut updates: Vec<Update>, has_parent: bool) -> Result<Self> {
        let create_spec = |Update { base, .. }: &Update| TensorSpec {
            name: base.get_tensor().name.clone(),
            dtype: Dtype::F32,
            shape: base.get_tensor().shape.clone(),
        };
        let layout = Layout::new(updates.iter().map(create_spec).collect())?;
        updates
            .sort_by_cached_key(|update| layout.find_tensor_index(&update.base.get_tensor().name));
        let (mut cache_indexes, factors) = (BTreeMap::new(), FactorCache::default());
        let mut changes: Vec<_> =
            updates.into_iter().map(|update| Change::new(update, &mut cache_indexes)).collect();
        changes.par_iter_mut().try_for_each(|change| change.compute_norms(&factors))?;
        if changes.iter().all(Change::is_untrained_dora) {
            return Err(PayloadError::ZeroDelta.into());
        }
        Ok(Self { layout, changes, factors, has_parent })
    }

    /// Writes the delta to the empty file `output`.
    pub fn write_file(&self, output: &File) -> Result<()> {
        let write_chunk = |buffer: &mut Vec<u8>, index| {
            let offset = get_chunk_range(self.get_size(), index).start;
            output.write_all_at(self.read_chunk(index, buffer)?, offset)
        };
        let indexes = (0..count_chunks(self.get_size())).into_par_iter();
        let error = indexes.map_init(Vec::new, write_chunk).find_map_first(io::Result::err);
        error.map_or(Ok(()), |error| Err(error.into()))
    }

    fn get_low_rank_term(&self, tensor_index: usize) -> Option<&Term> {
        let change = &self.changes[tensor_index];
        change.is_low_rank.then(|| &change.terms[0].source)
    }
}

impl ChunkSource for Delta {
    fn get_size(&self) -> u64 {
        self.layout.get_size()
    }

    fn read_chunk<'a>(&'a self, index: u32, buffer: &'a mut Vec<u8>) -> io::Result<&'a [u8]> {
        fill_chunk(self, index, buffer)
    }

    fn read_unverified(&self, offset: u64, target: &mut [u8]) -> io::Result<()> {
        read_canonical_range(&self.layout, offset, target, |tensor_index, start, output| {
            self.changes[tensor_index].compute_elements(&self.factors, start, output)?;
            let Some(position) = FloatDtype::F32.find_element_above(output, f32::MAX.to_bits())
            else {
                return Ok(());
            };
            Err(io::Error::other(PayloadError::NonFinite {
                name: self.layout.get_tensors()[tensor_index].name.clone(),
                index: start + position as u64,
                value: FloatDtype::F32.decode_element(&output[4 * position..]),
            }))
        })
    }
}

impl PayloadSource for Delta {
    fn get_layout(&self) -> &Layout {
        &self.layout
    }

    fn read_checkpoint(
        &self,
        tensor_index: usize,
        elements: &Range<u64>,
        buffer: &mut AlignedBuffer,
    ) -> io::Result<Option<FloatDtype>> {
        match &self.changes[tensor_index] {
            Change { replacement: Some(values), rounding_dtype: None, terms, .. }
                if terms.is_empty() && !self.has_parent =>
            {
                values.read_into(elements, buffer).map(|_| Some(values.dtype))
            }
            _ => Ok(None),
        }
    }

    fn get_rank(&self, tensor_index: usize) -> Option<usize> {
        Some(self.get_low_rank_term(tensor_index)?.product.update.get_rank())
    }

    fn load_factors(&self, tensor_index: usize) -> io::Result<Arc<Factors>> {
        let term = self.get_low_rank_term(tensor_index);
        term.ok_or_else(|| io::Error::other("the tensor has no LoRA factors"))?
            .load_factors(&self.factors)
    }
}
