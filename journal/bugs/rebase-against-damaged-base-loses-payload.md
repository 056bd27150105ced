# A rebase against a damaged base lost its payload

- **Found by:** An independent model-run test of storage.
- **Symptom:** One flipped bit in the base gave a rebased file that decoded nowhere once the base was repaired. It matched its stored hash, so no scrub noticed. New nodes fetched
  it every second, and never published the pool.
- **Cause:** The encoder read the base unverified, and the verification read the same damaged base. Each fetch of the file counted as progress, and its holder as a supplier.
- **Fix:** `Base::with_verified_reads`, for the rebase and for the encoding of a plain upload. The old file stays until the new one [is read back with the base](../payload-file-evidence.md).
  A form that fails two decodings is not fetched again, and a search ignores the nodes that have announced it. A new upload replaces such a file.
- **Test:** `a_rebase_fails_for_damage_of_the_base_that_the_chain_does_not_notice` in the codec's tests; `a_rebase_deletes_the_old_file_only_after_a_read_back_of_the_base` and
  `a_malformed_form_is_fetched_only_twice` in `crates/protocol/src/core/copy_tests.rs`; `a_holder_of_a_malformed_form_is_no_holder`.
- **Cost:** A rebase hashes the base while it encodes, and reads it once more from the device. A file that 3e43869e has already written wrongly is found only by a decoding.
