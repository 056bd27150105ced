# A restored adapter escapes the sample of its folded delta

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** Folded training counted twice if the adapter was restored from (a) an earlier checkpoint or (b) an earlier round, or was pushed (c) after `merge_and_unload()` or (d) to another slot.
- **Cause:** Only factors were compared, by their slope on their slot's last folded payload.
- **Fix:** (a) [A correlation of 0.5](../run-starts.md#adapters-from-an-earlier-checkpoint) refuses them too. (b) The slot's last 4 folded payloads are compared, as far as the node holds them. (c) So is a checkpoint with the tensors of a merged adapter: it leaves a matrix unchanged, and every vector besides biases, and [has a low rank](later-round-refuses-partial-fine-tune.md). (d) The team's last 4 other folded payloads are compared too. For those the slope also needs a correlation of 0.25: without it, the example's run with 100 times the learning rate was refused. So a further update of over 4 times the restored one passes in another slot.
- **Cost:** More new adapters with a fixed seed and similar data need `--parent base`, in any slot. `PushCallback` needs none if it has compared the weights.
- **Test:** `test_refuses_restored_factors_that_differ_from_the_last_folded_payload` and `test_refuses_a_restored_adapter_in_any_form_and_slot`.
- **Rejected:** Comparing every checkpoint. A full fine-tune has no random factor, and on one data set learns much the same in each round: `test_accepts_a_full_fine_tune_that_repeats_its_folded_update`. So a merged adapter that has also trained its norms counts as a full fine-tune.
- **Attempt for a high rank.** Without the test of the rank, the merged adapter with `r=64` is refused, but so are both cases of `test_accepts_a_partial_fine_tune_that_repeats_its_folded_update`.
  A higher limit only moves the gap: at the rank of the matrix, any partial fine-tune has the bytes of a merged adapter.
- **Attempt for old rounds.** With 64 folded payloads instead of 4, `test_refuses_an_adapter_that_is_restored_from_five_rounds_ago` passes, and so do the other tests of parents. It was not kept.
  The sample cannot tell such an adapter from [a new one with its seed and data](new-adapter-is-refused-in-later-round.md), so a job that returns to an earlier data set would be refused. The gap would remain for older rounds and evicted payloads.
