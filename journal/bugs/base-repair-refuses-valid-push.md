# A repair of the base refused valid pushes

- **Found by:** an independent model-run test of earlier tests' leads.
- **Symptom:** A push got `invalid_payload`, and a peer was blamed for its encoding, while the node repaired its base.
- **Cause:** After a frame had failed its checksum, the decoder verified a second read, which the repair had made intact, and so blamed the
  encoding.
- **Fix:** It decodes the frame again from verified reads.
- **Test:** `a_base_that_is_repaired_during_the_decoding_refuses_no_payload` in `crates/codec/tests/codec/malformed.rs`.
- **Cost:** A malformed frame is decoded twice.
