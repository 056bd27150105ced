# An activation does not clear the weight conflict of two pushes without a slot

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A team pushes one delta without a slot on both sides of a partition, with two weights. After the heal, `activate` succeeds as a duplicate, and the listing
  keeps `conflict`. `slots.md` says that the flag stays "until its next activation". The model is correct.
- **Cause:** `has_weight_conflict` counts concurrent plain pushes, but `resolve_weight_conflicts` names only overridden slot writes, so `plan_activation` writes nothing.
- **Fix:** The activation writes to the slot, as one with another weight does. No record gets a new meaning.
- **Test:** `an_activation_ends_the_weight_conflict_of_two_plain_pushes` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** Like any activation that writes, it beats a concurrent deactivation by the team.
