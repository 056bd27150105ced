# A restored merged adapter escapes the rank check

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Round 1's LoRA of rank 8 counted twice after a restart, if (a) the job loaded an F32 base in BF16, or (b) PEFT saved DistilBERT's `pre_classifier` whole.
- **Cause:** (a) The delta is relative to the rounded base, but [the check](later-round-refuses-partial-fine-tune.md) added it to the stored one, and so allowed only the rounding errors of F32. (b) It read the last name of each shape, which was that saved module.
- **Fix:** (a) If most changes lead from the rounded base to a 16-bit value, the check uses that base. (b) Of each shape it reads the module that has the most layers.
- **Fine-tunes in BF16.** With (a) alone, one with a small learning rate would be refused, since its delta is below the allowed rounding error. Its optimizer discards the updates of large weights, so a rounded base also needs a change of those. The square sum of the changes of the larger half of the weights, relative to the smaller half, was as follows for two layers of DistilBERT and distilgpt2:

  | Training | Ratio |
  |---|---|
  | In BF16, if it passes for a low rank | Below 0.01 |
  | Merged LoRA, 30 or 40 steps | 0.67 to 1.26 |
  | Merged LoRA, 10 steps | 0.71 to 1.01 for DistilBERT; 0.00 and 0.15 for distilgpt2 |

- **Cost:** A partial fine-tune that loads a wider base in 16 bits, keeps F32 master weights and changes no norm rounds once, like a merge. If its update is within a few rounding steps and resembles its folded one, it needs `--parent base`, as it does with a 16-bit base: `test_accepts_a_repeated_update_within_one_rounding_step` is expected to fail.
- **Open:** An adapter with a ratio below 0.1 on a rounded base, and one whose `modules_to_save` lists the layer's matrix that is read.
- **Rejected:** Reading every module. In those fine-tunes the query projection had as little as a third of the value projection's residual, so more ordinary ones would pass for a low rank.
- **Test:** `test_refuses_a_classifier_with_a_restored_adapter`, whose cases `tiny-update` and `saved-layer` are expected to fail, and the case `bf16` of `test_accepts_a_classifier_that_repeats_its_folded_update`.
