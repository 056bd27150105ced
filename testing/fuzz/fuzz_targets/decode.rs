//! Any bytes either fail to decode, or give a message that survives a round trip.

#![no_main]

use mergemesh_protocol::Message;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(message) = Message::decode(bytes) else { return };
    if let Message::Records(records) = &message {
        records.iter().for_each(|record| drop(record.decode_operation()));
    }
    let mut encoded = Vec::new();
    message.encode(&mut encoded);
    assert_eq!(Message::decode(&encoded), Ok(message));
});
