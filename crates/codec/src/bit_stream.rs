//! Fields of any bit length, packed from the least significant bit on.

/// The most bits that one access reads or writes.
pub(crate) const MAX_FIELD_LENGTH: usize = 56;

#[inline(always)]
pub(crate) fn keep_low_bits(bits: u64, count: usize) -> u64 {
    bits & !(u64::MAX << count)
}

/// `copy_from_slice` may become a call here, which takes longer than the loop around it.
#[inline(always)]
pub(crate) fn store_word(bytes: &mut [u8], offset: usize, word: u64) {
    bytes[offset..offset + 8].as_chunks_mut().0[0] = word.to_le_bytes();
}

/// Reads zeros past the end, so the caller checks the position once, after the last field.
#[derive(Clone, Copy)]
pub(crate) struct BitReader<'a> {
    pub bytes: &'a [u8],
    pub position: usize,
}

impl BitReader<'_> {
    /// Returns the next [`MAX_FIELD_LENGTH`] bits, and arbitrary ones above them.
    #[inline(always)]
    pub fn peek_bits(&self) -> u64 {
        #[cold]
        fn read_tail(bytes: &[u8], offset: usize) -> u64 {
            bytes.iter().skip(offset).rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
        }
        let offset = self.position / 8;
        let word = match self.bytes.get(offset..offset + 8) {
            Some(bytes) => u64::from_le_bytes(bytes.as_chunks().0[0]),
            None => read_tail(self.bytes, offset),
        };
        word >> (self.position % 8)
    }

    #[inline(always)]
    pub fn read_bits(&mut self, count: usize) -> u64 {
        let bits = keep_low_bits(self.peek_bits(), count);
        self.position += count;
        bits
    }

    /// Reads a positive 16-bit value in Elias's gamma code.
    #[inline(always)]
    pub fn read_gamma(&mut self) -> Option<u16> {
        let bits = self.peek_bits();
        let length = (bits | 1 << u16::BITS).trailing_zeros() as usize;
        self.position += 2 * length + 1;
        u16::try_from(1 << length | keep_low_bits(bits >> (length + 1), length)).ok()
    }
}

/// `bytes` must have 8 to spare.
pub(crate) struct BitWriter<'a> {
    bytes: &'a mut [u8],
    pub position: usize,
    /// The bits of the incomplete byte.
    pending: u64,
}

impl<'a> BitWriter<'a> {
    #[inline(always)]
    pub fn new(bytes: &'a mut [u8]) -> Self {
        Self { bytes, position: 0, pending: 0 }
    }

    /// `bits` has no one at or above bit `count`.
    #[inline(always)]
    pub fn write_bits(&mut self, bits: u64, count: usize) {
        let (offset, used_count) = (self.position / 8, self.position % 8);
        self.pending |= bits << used_count;
        store_word(self.bytes, offset, self.pending);
        self.pending >>= (used_count + count) & !7;
        self.position += count;
    }

    /// Writes `count` zeros, and a one.
    #[inline(always)]
    pub fn write_unary(&mut self, mut count: usize) {
        while count >= MAX_FIELD_LENGTH {
            self.write_bits(0, MAX_FIELD_LENGTH);
            count -= MAX_FIELD_LENGTH;
        }
        self.write_bits(1 << count, count + 1);
    }

    #[inline(always)]
    pub fn write_gamma(&mut self, value: u16) {
        let length = value.ilog2() as usize;
        self.write_bits((keep_low_bits(value.into(), length) << 1 | 1) << length, 2 * length + 1);
    }
}
