# A reloaded `PeftModel` repeats its folded training

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** Factors that were loaded onto the next round's model went to their folded slot, and counted twice.
- **Cause:** `Client.push` wrote the model's fresh mark or Hub commit beside the factors, and `push` took that for their start.
- **Fix:** Without a declared parent, the node regresses the delta on the slot's folded one, and `push` refuses it unless that [is excluded](../run-starts.md#weights-that-are-restored-under-a-fresh-mark). The callback has seen the factors before their training, and says so with a file.
- **Cost:** One more request for factors in a slot after a fold. A new adapter needs `parent` if it has the folded one's seed and similar data, or if the node no longer holds that payload.
- **Test:** `test_refuses_reloaded_factors_under_the_mark_of_the_next_round` and `test_the_callback_pushes_a_new_adapter_that_equals_a_folded_one`.
