# A fork acknowledged a push without an effect

- **Found by:** An independent model-run test of write semantics.
- **Symptom:** The response said `live`, and no version had the contribution.
- **Cause:** The fork had copied the successor into the contribution's implicit slot, and `plan_push` ignored that head.
- **Fix:** The push, also a staged one, gives `conflict` and asks for `--slot`. Another implicit slot would make a delayed retry live on a node that lacks its add.
- **Test:** `a_fork_refuses_a_push_whose_implicit_slot_has_its_successor` in the system tests `slot_plans::`, and `testing/cases/bugs/fork_acknowledges_push_without_effect.py`.
- **Cost:** That push needs a slot.
