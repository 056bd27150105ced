# A delayed rollback undid a deactivation in another slot

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** A team deactivated a live contribution. A delayed rollback then made it live in the slot that it had had earlier.
- **Cause:** The rollback's plan named only the deactivations that write to no slot, and the heads of the slots that it fills.
- **Fix:** It also names each slot's last deselection of the contributions that it brings back, as a push's head does.
- **Test:** `a_delayed_rollback_keeps_a_deactivation_in_another_slot` in `write/plan/slots/tests.rs`, and the script of this name.
- **Cost:** One hash in the plan for each such deselection. One by a concurrent rollback or a second owner [gives `conflict`](delayed-rollback-empties-slot-without-deactivation.md).
