# Loaded adapter restores retraction

- **Found by** an independent model-run test of the fixes.
- **Symptom.** An adapter with a saved `lm_head` was loaded onto a later pull and trained further, and a retracted update returned. Since
  [the verification of the parent](callback-trusts-parent-of-hub-load.md), `PushCallback` did that even with the right digest as `parent=`.
- **Cause.** The config and the weights outside the adapter are of the later version, but the saved modules contain the earlier one.
- **Fix.** The callback treats an adapter with absolute values and a nonzero second factor like a resumed run: it needs the whole digest, and keeps it.
- **Test.** `test_a_loaded_adapter_needs_the_digest_of_its_first_training` in `python/tests/test_start_weights.py`.
- **Cost.** Such an adapter needs the digest even if its parent has not moved, unless an earlier `train()` has verified this model object.
- **`Client.push`** sees only trained adapters, and PEFT does not record that one was loaded. So every such `PeftModel` needs [a declared parent](../lineage.md#declared-parents).
