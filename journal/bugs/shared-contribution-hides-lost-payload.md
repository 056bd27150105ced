# A shared contribution hides a slot's lost payload

- **Found by** the simulation: seed 510003025 on `64031bfa`, `AtomicRollback`.
- **Symptom.** While a rollback waited, a failed fsync took the payload that one of its slots served. The node dropped that contribution at once, and the slot returned to an earlier one, which was also the rollback's target.
- **Wrong guess.** The message suggested a lost deselection of an implicit slot. No write of the rollback had been applied.
- **Cause.** `select_value` examined only the newest required value that it had skipped. That was the rollback's, since another slot served the same contribution. It needed no wait, and the slot's own value was never examined.
- **Fix.** The search passes over such values, which replaces the special case after it.
- **Test.** `a_slot_awaits_its_lost_payload_although_another_slot_serves_the_target_of_its_rollback`.
