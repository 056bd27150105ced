//! Feeds messages and records to a live simulated fleet. `mergemesh-sim fuzz FILE --trace` replays
//! an input.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Err(violation) = mergemesh_sim::fuzz_messages(bytes, None) {
        panic!("{violation}");
    }
});
