# Concurrent weights in a slot showed no conflict

- **Found by:** An independent model-run test of client histories, and one of write semantics.
- **Symptom:** One of two acknowledged weights was dropped without a flag.
- **Cause:** The listing compared only the weights of pushes without a slot.
- **Fix:** It also flags live slots with different weights, and an unobserved write with another weight than its slot's head. An activation clears both, the latter with a `Keep`.
- **Test:** `concurrent_weights_are_a_conflict_until_an_activation`, and `testing/cases/bugs/concurrent_slot_weights_show_no_conflict.py`.
- **Cost:** A listing reads the recent writes of each contribution's slots.
