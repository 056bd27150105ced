# A new adapter is refused in a later round (open)

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `Client.push` asks for `parent` if a new adapter (a) has the seed and the data of a folded one of its team, or (b) follows a purged round. Release 3e43869e accepts both, and so [repeats restored adapters](reloaded-peft-model-repeats-folded-training.md).
- **Cause:** `push` sees the factors only after their training. (a) Their correlation with the folded delta [is up to 1.00](../run-starts.md#adapters-from-an-earlier-checkpoint), above that of restored ones. (b) No sample is left to compare.
- **Options:** Accepting either restores the wrong model. For (b), every node could store a sample of each folded payload, but a purge would then keep a part of its data, and a new node would lack it. That was not tried.
- **Why no rule separates (a):** Let a job take n deterministic steps, and let the loss's gradient be the same on both bases, as it nearly is for a small fold. A new adapter then ends at the folded factors, and so does a restored one after an update of zero. Both have the same files and mark, but only the first may be added.
- **Mitigation:** The refusal names its cause and `--parent base`, which accepts both. `PushCallback` needs no parent.
- **Test:** `new_adapter_is_refused_in_later_round`, which is expected to fail.
