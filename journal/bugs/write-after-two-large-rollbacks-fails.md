# A write after two large rollbacks never had a known outcome

- **Found by:** an independent model-run test of write semantics.
- **Symptom:** After two rollbacks of 13,000 slots, a deactivation and a staging ended with `outcome_unknown` at every attempt.
- **Cause:** Their commit had both rollbacks' batches, and exceeded the limit of 4 MiB for a message.
- **Fix:** The plan is refused with `too_large`, as in
  [oversized-keep-record-breaks-links.md](oversized-keep-record-breaks-links.md).
- **Test:** `accepts_only_what_a_peer_decodes` in `crates/protocol`. The script `write_after_two_large_rollbacks_fails` requires the writes to succeed, and is an expected failure.
- **Cost:** These writes are still impossible; the error is now conclusive and names the cause.
