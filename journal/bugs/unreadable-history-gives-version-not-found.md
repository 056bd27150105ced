# An unreadable version history gave `version_not_found`

- **Found by:** A model-run review of [the handling of read errors](../read-errors.md).
- **Symptom:** A pull by digest said that no node had the version, while the disk could not read the only segment with it. Clients take that answer as final.
- **Cause:** A lookup treated a read error like a missing entry, on the asked node and on its peers.
- **Fix:** After a search without a result, the node checks the segments that it has not read whole or that list the digest, and asks its peers to do so. A failure gives `internal` with the node and the file.
  A folded version is still derived from the records.
- **Cost:** One query of the peers for each unknown digest. Until the segment is readable or deleted, a lookup in that pool of a digest that [no other pool has](unreadable-history-of-peer-refuses-push.md) gives `internal` at that node and its peers, so a push that must exclude such a digest fails.
- **Open:** Only linked peers are asked, since a second flood would halve the rate of searches. A node of 3e43869e does not answer. `unlinked_node_hides_unreadable_history` shows the first.
- **Test:** `a_lookup_names_the_node_and_the_file_of_an_unreadable_history` in `crates/cli/tests/system/history_copies.rs`, and `reports_an_unreadable_block_that_may_hide_a_digest` in `crates/store/src/version_log.rs`.

An independent model-run test of `47fdc5ce` showed the cost for a digest that a fork shares on real nodes, as with 3e43869e. `shared_digest_hides_unreadable_history` is its expected failure.
