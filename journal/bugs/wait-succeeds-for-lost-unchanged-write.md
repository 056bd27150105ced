# The wait of an unchanged deactivation or plain push misses its loss (open)

- **Found by:** an independent model-run test of the core.
- **Symptom:** A is inactive, and one side of a partition activates it. The other side's `deactivate A --wait fleet` exits with 0, while every node serves A. So does `deactivate --team`, and a repeated push without a slot
  that the other side has deactivated. If A was replaced or staged, the deactivation's wait runs until its timeout instead.
- **Cause:** These requests store no slot write. Their waits name an earlier write, from which the other side's descends, or only `excludes`.
- **Options:** No code was tried. A deactivation could write `Deselect` again where the slot is empty, and its wait would then have a write of its own. A slot with a successor cannot take that write, and a repeated plain push must not select.
  Failing every such wait after a later write would also fail it on a healthy fleet.
- **Test:** The scripts `wait_succeeds_for_lost_unchanged_write` and `lost_deactivation_waits_until_timeout`, expected failures.
