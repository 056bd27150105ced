//! Lists the ones of a bitmap of up to a frame's length.

use crate::FRAME_LENGTH;

/// Writing this many indexes, needed or not, costs less than a mispredicted branch.
const GROUP_LENGTH: usize = 4;

/// Indexes of a frame's elements, with room for those that [`list_ones`] writes in excess.
pub(crate) struct Indexes(pub [u16; FRAME_LENGTH as usize + GROUP_LENGTH]);

impl Default for Indexes {
    fn default() -> Self {
        Self([0; _])
    }
}

/// Returns the indexes of the ones of `bitmap`.
#[inline(always)]
pub(crate) fn list_ones<'a>(bitmap: &[u64], Indexes(indexes): &'a mut Indexes) -> &'a [u16] {
    let mut count = 0;
    for (start, &word) in (0..).step_by(u64::BITS as usize).zip(bitmap) {
        let (mut word, mut position) = (word, count);
        count += word.count_ones() as usize;
        loop {
            // The remainder only removes the bounds check.
            for index in &mut indexes[position % FRAME_LENGTH as usize..][..GROUP_LENGTH] {
                *index = start + word.trailing_zeros() as u16;
                word &= word.wrapping_sub(1);
            }
            if word == 0 {
                break;
            }
            position += GROUP_LENGTH;
        }
    }
    &indexes[..count]
}
