//! The fields at the start of a frame, in each version of the container.

use std::io;

use mergemesh_tensor::FloatDtype;
use serde::{Deserialize, Serialize};

use crate::{
    container::Version,
    difference::{Coding, DTYPES, Difference, EXCEPTION_SIZE},
    error::describe_malformed,
    fields::{Input, write_count},
};

/// The checksum and the encoding's number, before container 3.
pub(crate) const FRAME_HEADER_SIZE: usize = 9;
/// Container 3 keeps this many bytes of the checksum, since a frame may have under 100 bytes.
const SHORT_CHECKSUM_SIZE: usize = 4;

const RAW: u8 = 0;
const PLANES: u8 = 1;
const DIFFERENCE: u8 = 2;
/// In container 3, the number of a difference has this flag, and its dtype and coding in 2 bits each.
const DIFFERENCE_FLAG: u8 = 0x40;
const CHAINED_FLAG: u8 = 0x20;
const EXCEPTIONS_FLAG: u8 = 0x10;

/// What decoding needs beside the container. Each includes the ones before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Dependency {
    #[default]
    None,
    Base,
    Reference,
}

#[derive(Clone, Copy)]
pub(super) enum Body<'a> {
    /// The frame has no bytes at all.
    Zeros,
    Raw(&'a [u8]),
    Planes(&'a [u8]),
    Difference(Difference<'a>),
}

fn get_checksum_size(version: Version) -> usize {
    if version == Version::V3 { SHORT_CHECKSUM_SIZE } else { FRAME_HEADER_SIZE - 1 }
}

/// Returns the dependency of the frame that starts with `bytes`, which include its encoding's number.
pub(crate) fn find_dependency(version: Version, bytes: &[u8]) -> Dependency {
    match bytes[get_checksum_size(version)] {
        RAW | PLANES => Dependency::None,
        number if number & CHAINED_FLAG != 0 => Dependency::Reference,
        _ => Dependency::Base,
    }
}

/// Returns the stored bytes of the checksum, and the body, of a frame of `element_count` elements.
pub(super) fn parse_frame(
    version: Version,
    encoded: &[u8],
    element_count: usize,
) -> io::Result<(&[u8], Body<'_>)> {
    if encoded.is_empty() {
        return Ok((&[], Body::Zeros));
    }
    let mut input = Input(encoded);
    let checksum = input.read_bytes(get_checksum_size(version))?;
    let (number, [dtype_number, coding_number]) = match input.read_array()? {
        [RAW] => return Ok((checksum, Body::Raw(input.0))),
        [PLANES] => return Ok((checksum, Body::Planes(input.0))),
        [DIFFERENCE] if version < Version::V3 => (EXCEPTIONS_FLAG, input.read_array()?),
        [number] if version == Version::V3 && number >> 6 == DIFFERENCE_FLAG >> 6 => {
            (number, [number & 3, number >> 2 & 3])
        }
        [number] => return Err(describe_malformed(format!("encoding {number} is unknown"))),
    };
    let coding = match (dtype_number, coding_number, version == Version::V3) {
        (0..3, 0, _) => Coding::Sequence,
        (0..2, 1, false) => Coding::Split,
        (0..2, 3, true) => Coding::Bitmaps,
        (0..3, 2, true) => Coding::Unchanged,
        _ => {
            return Err(describe_malformed(format!(
                "dtype {dtype_number} with residual coding {coding_number} is unknown"
            )));
        }
    };
    let exception_count = match number & EXCEPTIONS_FLAG {
        0 => 0,
        _ => input.read_count("count of exceptions", element_count)?,
    };
    let difference = Difference {
        dtype: DTYPES[usize::from(dtype_number)],
        coding,
        is_chained: number & CHAINED_FLAG != 0,
        exceptions: input.read_bytes(EXCEPTION_SIZE * exception_count)?,
        residuals: input.0,
    };
    Ok((checksum, Body::Difference(difference)))
}

fn get_dtype_number(dtype: FloatDtype) -> u8 {
    DTYPES.iter().position(|&other| other == dtype).expect("it lists every dtype") as u8
}

/// Reverses [`parse_frame`].
pub(super) fn write_frame(
    version: Version,
    checksum: [u8; 8],
    body: Body<'_>,
    output: &mut Vec<u8>,
) {
    let number = match body {
        Body::Zeros => return,
        Body::Raw(_) => RAW,
        Body::Planes(_) => PLANES,
        Body::Difference(_) if version < Version::V3 => DIFFERENCE,
        Body::Difference(Difference { dtype, coding, is_chained, exceptions, .. }) => {
            let flags = (u8::from(is_chained) * CHAINED_FLAG)
                | (u8::from(!exceptions.is_empty()) * EXCEPTIONS_FLAG);
            DIFFERENCE_FLAG | flags | (coding as u8) << 2 | get_dtype_number(dtype)
        }
    };
    output.extend(&checksum[..get_checksum_size(version)]);
    output.push(number);
    match body {
        Body::Zeros => {}
        Body::Raw(bytes) | Body::Planes(bytes) => output.extend_from_slice(bytes),
        Body::Difference(Difference { dtype, coding, exceptions, residuals, .. }) => {
            if number == DIFFERENCE {
                output.extend([get_dtype_number(dtype), coding as u8]);
            }
            if number == DIFFERENCE || !exceptions.is_empty() {
                write_count(exceptions.len() / EXCEPTION_SIZE, output);
            }
            output.extend_from_slice(exceptions);
            output.extend_from_slice(residuals);
        }
    }
}
