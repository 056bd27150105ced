# An activation does not clear the weight conflict of two pushes without a slot (open)

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** A team pushes one delta without a slot on both sides of a partition, with two weights. After the heal, `activate` succeeds as a duplicate, and the listing
  keeps `conflict`. `slots.md` says that the flag stays "until its next activation". The model is correct.
- **Cause:** `has_weight_conflict` counts concurrent plain pushes, but `resolve_weight_conflicts` names only overridden slot writes, so `plan_activation` writes nothing.
- **Fix:** None has been tried. By reading, `activate --weight` with another weight clears the flag.
- **Test:** The script of this name, which is expected to fail. It fails on `7a5f7431`.
