use mergemesh_sim::fuzz_messages;
use rand::{Rng, SeedableRng, rngs::Xoshiro256PlusPlus};

#[test]
fn arbitrary_messages_and_records_neither_panic_nor_stall_a_node() {
    let mut message_count = 0;
    for seed in 0..300 {
        let mut bytes = vec![0; 3000];
        Xoshiro256PlusPlus::seed_from_u64(seed).fill_bytes(&mut bytes);
        message_count += fuzz_messages(&bytes, None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    assert!(message_count > 20_000, "only {message_count} messages were well-formed");
}
