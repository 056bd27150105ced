# Timestamp pin is refused in writes

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A rollback, a promotion or a fork refused the pin `202701081930`.
- **Cause.** Every name of 12 to 39 hex digits counted as a prefix of another node's digest.
- **Fix.** A name that starts with a valid `YYYYMMDDhhmm` is compared only with the node's digests.
- **Test.** `refuses_a_name_that_is_a_prefix_of_another_version`.
- **Cost.** One digest in 5 million has such a prefix, which a pin can shadow at a node that skipped the version. Unix times in milliseconds are still refused.
