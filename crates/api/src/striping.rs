//! How a striped upload divides its bytes among the bodies of several concurrent requests.

/// The bodies of a striped upload. The first is that of the push. Where a network limits each TCP
/// connection, more than four gained nothing.
pub const STRIPED_BODY_COUNT: usize = 4;
/// The push's own body starts with this many bytes. A small upload thus needs no other request, and
/// the node knows the push before the other requests start.
const PREFIX_SIZE: u64 = 4 << 20;
/// The node reads one body at a time, so a stripe must fit in a socket's receive buffer.
const STRIPE_SIZE: u64 = 256 << 10;

/// Returns the index of the body that has the upload's byte at `offset`, and the count of bytes
/// from there to the end of its stripe.
pub fn locate_stripe(offset: u64) -> (usize, usize) {
    let number = offset.checked_sub(PREFIX_SIZE).map_or(0, |offset| offset / STRIPE_SIZE + 1);
    (number as usize % STRIPED_BODY_COUNT, (STRIPE_SIZE - offset % STRIPE_SIZE) as usize)
}
