# A replacement inherited an arbitrary weight of two deactivated slots

- **Found by:** a model-run review of the fix for a replacement of a live target.
- **Symptom:** A checkpoint was deactivated in `draft`, and later in `final`. Its replacement got both slots and the weight of `draft`, and stayed in the model beside the next push to `final`.
- **Cause:** `--replaces` takes every slot of a target that is inactive in all, and inherited the first one's weight.
- **Fix:** If those weights differ, a push without `--weight` gives `conflict` and asks for `--slot`, since only clocks order the writes of different slots.
- **Test:** `a_replacement_inherits_no_weight_from_deactivated_slots_that_differ` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** That refusal. With equal weights or `--weight`, a replacement still takes both slots, as docs/reference/slots.md says.
