//! Reads and writes the fields of a frame.

use std::io;

use crate::error::describe_malformed;

/// The unread bytes of a frame.
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn read_bytes(&mut self, size: usize) -> io::Result<&'a [u8]> {
        let remaining_size = self.0.len();
        self.0.split_off(..size).ok_or_else(|| {
            describe_malformed(format!("it is truncated: {remaining_size} of {size} bytes remain"))
        })
    }

    pub fn read_array<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        Ok(self.read_bytes(N)?.as_chunks().0[0])
    }

    pub fn expect_end(&self) -> io::Result<()> {
        match self.0.len() {
            0 => Ok(()),
            size => Err(describe_malformed(format!("it has {size} trailing bytes"))),
        }
    }

    /// Reads the 16-bit count called `name`, which may be at most `limit`.
    pub fn read_count(&mut self, name: &str, limit: usize) -> io::Result<usize> {
        match usize::from(u16::from_le_bytes(self.read_array()?)) {
            count if count <= limit => Ok(count),
            count => {
                Err(describe_malformed(format!("the {name} is {count}; the limit is {limit}")))
            }
        }
    }
}

pub(crate) fn write_count(count: usize, output: &mut Vec<u8>) {
    output.extend(u16::try_from(count).expect("a frame's counts fit 16 bits").to_le_bytes());
}
