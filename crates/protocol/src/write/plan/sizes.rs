//! Refuses a plan that the replicas could not decode. They would close their links instead, and the
//! entry node would keep a record that it can never send.

use mergemesh_crdt::{MAX_RECORD_SIZE, Record};

use crate::write::{error::PoolError, tuning::MAX_PREPARE_SIZE};

/// The encoded size of a record of up to [`MAX_RECORD_SIZE`] bytes.
const MAX_LENGTH_SIZE: usize = 3;

/// Returns an upper bound of the bytes that `records` take in a message.
pub(in crate::write) fn compute_message_size(records: &[Record]) -> usize {
    records.iter().map(|record| record.as_bytes().len() + MAX_LENGTH_SIZE).sum()
}

pub(super) fn check_record_sizes(records: &[Record]) -> Result<(), PoolError> {
    // A record with attribution is stored already, and a new one leaves room for it.
    let unattributed = records.iter().filter(|record| record.decode_attribution().is_none());
    let limits = [
        (
            "a record",
            unattributed.map(|it| it.as_bytes().len()).max().unwrap_or(0),
            MAX_RECORD_SIZE,
        ),
        ("records", compute_message_size(records), MAX_PREPARE_SIZE),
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
        for (size, count) in [
            (MAX_RECORD_SIZE, 63),
            (MAX_RECORD_SIZE, 64),
            (mergemesh_crdt::MAX_ATTRIBUTED_RECORD_SIZE + 1, 1),
        ] {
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
