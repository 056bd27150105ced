# A replacement took a slot in which its target was deactivated

- **Found by:** An independent model-run test of recorded histories.
- **Symptom:** A checkpoint was deactivated in `draft` and pushed to `final`. Its replacement got both slots and the weight of `draft`, and stayed in the model beside the next push to `final`.
- **Cause:** `--replaces`, staged or not, took every slot whose head named its target, also if that head was a deactivation.
- **Fix:** `list_replaceable_slots` leaves out the slots in which the target is inactive, if it is live or replaced in another. So a second replacement gets `conflict`, and not the empty slot.
- **Test:** `a_replacement_leaves_out_the_slot_in_which_its_live_target_was_deactivated` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** `--replaces` gives `conflict` for a target that is replaced in one slot and inactive in another, as after a rollback or `deactivate --team`. A target that is inactive in all its slots still gives its replacement all of them, since only clocks order the writes of different slots.
