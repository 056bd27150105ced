# A later round refuses a linear probe as an adapter

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Round 2 refused a checkpoint that had trained only a classifier with under 64 labels. Release 3e43869e accepts it.
- **Cause:** [The rank check](later-round-refuses-partial-fine-tune.md) needs 64 rows. A delta without such a matrix counted as a merged adapter. A head of 100 labels was refused too if the data had only 10 of them: the other rows get similar updates, so its rank is low.
- **Fix:** A matrix with fewer rows, or with the usual name of a head, is a head if no other changed matrix has its shape, since an adapter repeats in each layer. Its rank is no evidence of an adapter, so a delta of only heads and biases passes.
- **Cost:** A restored and merged LoRA of only such a head is accepted, as by 3e43869e. Several small heads of one shape, and a large one of low rank with another name, still need `--parent base`.
- **Test:** `test_accepts_a_classifier_that_repeats_its_folded_update` and `test_accepts_a_head_whose_data_lacks_most_labels`. The case `only-head` of `test_refuses_a_classifier_with_a_restored_adapter` is expected to fail.
