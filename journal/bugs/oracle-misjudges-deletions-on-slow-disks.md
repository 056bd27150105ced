# The oracle reported two permitted deletions on slow disks

- **Found by:** a model-run test of the stricter oracle, with 4 nodes, a write every 200 ms and slow disks.
- **Symptom:** `NoLostWrite` in one run, and `SafeEviction` in another.
- **Cause:** The oracle, both times.
  - A replica stored the successor of a push before that push's acknowledgement, and evicted the replaced payload, as its retention permitted. The file was still on the slow disk at the acknowledgement, so the oracle required the node to keep it.
  - A node deleted a payload that no stored record needed while it was rebasing it. Records that named the payload were stored before the rebase ended, and the node then discarded the output. The oracle allowed that only after an eviction.
- **Fix:** An acknowledgement does not bind a replica to a file whose eviction the oracle has accepted. Any accepted deletion of a payload covers the outputs of its running rebases. The product is unchanged.
- **Tests:** `only_an_eviction_or_damage_of_its_replacement_excuses_the_deletion_of_the_last_durable_file` and `a_node_may_delete_the_output_of_a_rebase_only_if_it_has_deleted_the_unneeded_source`.
