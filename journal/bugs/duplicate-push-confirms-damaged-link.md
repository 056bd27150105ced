# A duplicate push confirmed a damaged link

- **Found by:** An independent model-run test of storage.
- **Symptom:** A repeated push named a replica that could not decode the payload, because of a flipped bit in a link. A damaged base had the same effect.
- **Cause:** A lease read back only the payload's own file. Its dependencies counted if they had been verified at any time since the start.
- **Fix:** A replica reads back the links of every upload, and for a payload that its records already have also the base.
- **Test:** `a_replica_reads_back_the_links_of_a_push_and_the_base_of_a_duplicate` in `crates/protocol/src/core/copy_tests.rs`, and the scenario `chain-bit-flips`.
- **Cost:** Before its acknowledgement, each replica reads the links of a chained push from the device: usually at most 4 times the chain's largest file. A duplicate of an encoded payload also reads the base.
