//! Refuses a plan that the replicas could not decode. They would close their links instead, and the
//! entry node would keep a record that it can never send.

use mergemesh_crdt::{MAX_RECORD_SIZE, Record};

use crate::write::{error::PoolError, tuning::MAX_PREPARE_SIZE};

/// The encoded size of a record of up to [`MAX_RECORD_SIZE`] bytes.
const MAX_LENGTH_SIZE: usize = 3;

pub(super) fn check_record_sizes(records: &[Record]) -> Result<(), PoolError> {
    let sizes = records.iter().map(|record| record.as_bytes().len());
    let limits = [
        ("a record", sizes.clone().max().unwrap_or(0), MAX_RECORD_SIZE),
        ("records", sizes.map(|size| size + MAX_LENGTH_SIZE).sum(), MAX_PREPARE_SIZE),
    ];
    let excess = limits.into_iter().find(|(_, size, limit)| size > limit);
    excess.map_or(Ok(()), |(subject, size, limit)| {
        Err(PoolError::RecordsTooLarge { subject, size, limit })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_MESSAGE_SIZE, Message};

    #[test]
    fn accepts_only_what_a_peer_decodes() {
        let create_records = |size, count| vec![Record::from_bytes(&vec![1; size]); count];
        for (size, count) in
            [(MAX_RECORD_SIZE, 63), (MAX_RECORD_SIZE, 64), (MAX_RECORD_SIZE + 1, 1)]
        {
            let (records, mut bytes) = (create_records(size, count), Vec::new());
            let is_accepted = check_record_sizes(&records).is_ok();
            Message::Records(records).encode(&mut bytes);
            assert_eq!(
                is_accepted,
                bytes.len() <= MAX_MESSAGE_SIZE && Message::decode(&bytes).is_ok()
            );
        }
    }
}
