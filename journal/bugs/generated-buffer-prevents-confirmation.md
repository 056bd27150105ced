# A generated buffer prevented the confirmation of a parent

- **Found by:** an independent model-run test of the fixes for lineage.
- **Symptom:** `PushCallback` refused ordinary runs of a `BartModel` base that was loaded for seq2seq. It was a regression of 2ba018f2.
- **Cause:** The loader adds the buffer `final_logits_bias`, which no file has, so the comparison was always partial.
- **Fix:** A frozen, unsharded tensor of zeros needs no counterpart.
- **Test:** The script `generated_buffer_prevents_confirmation`.
