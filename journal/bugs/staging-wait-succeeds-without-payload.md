# The wait for the staging of a replaced contribution could succeed without its payload

- **Found by:** A lead of an independent model-run test of recorded histories, from reading the code.
- **Symptom:** None was observed on real nodes. A node without the staging's record would confirm `push --stage --wait`.
- **Cause:** A replaced contribution needs no payload, and such a node cannot tell an earlier replacement from a later one.
- **Fix:** A wait for the fleet first requires the asking node's records on every node. A wait for one node synchronizes if the contribution is replaced.
- **Test:** `the_staging_of_a_replaced_contribution_needs_its_records_and_its_payload` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** One more fleet query for each staging that waits.
