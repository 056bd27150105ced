# A replaced node restored the first slots of a digest

- **Found by** an independent model-run test of operations.
- **Symptom.** After a rollback through that node, a run's next push left two of its checkpoints in the model.
- **Cause.** A new node copied the first entry of each digest from a peer's history, and skipped the later ones.
- **Fix.** It copies the latest segment first, and the last entry of a digest in it.
- **Test.** The script `replaced_node_restores_first_slots_of_digest`.
- **Cost.** None.
