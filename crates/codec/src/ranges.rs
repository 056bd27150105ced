//! Maps a byte range of a canonical form to ranges of its tensors' elements.

use std::io;

use mergemesh_tensor::Layout;

/// Fills `target` with the bytes of `layout` from `offset` on. `read_elements` takes a tensor's
/// index, the index of its first element and the bytes to fill, which are whole elements.
pub fn read_canonical_range(
    layout: &Layout,
    offset: u64,
    target: &mut [u8],
    mut read_elements: impl FnMut(usize, u64, &mut [u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (range, size) = (offset..offset.saturating_add(target.len() as u64), layout.get_size());
    if range.end > size {
        let message = format!("range {range:?} exceeds the payload size {size}");
        return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
    }
    layout.copy_header(offset, target);
    for (tensor_index, overlap) in layout.find_overlaps(range) {
        let tensor = &layout.get_tensors()[tensor_index];
        let piece = &mut target[(overlap.start - offset) as usize..(overlap.end - offset) as usize];
        let (position, size) = (overlap.start - tensor.range.start, tensor.dtype.get_size());
        let (start, skipped_size) = (position / size as u64, position as usize % size);
        if skipped_size == 0 && piece.len().is_multiple_of(size) {
            read_elements(tensor_index, start, piece)?;
        } else {
            let mut elements = vec![0; (skipped_size + piece.len()).next_multiple_of(size)];
            read_elements(tensor_index, start, &mut elements)?;
            piece.copy_from_slice(&elements[skipped_size..][..piece.len()]);
        }
    }
    Ok(())
}
