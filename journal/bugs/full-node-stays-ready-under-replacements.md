# A full node stayed ready while its slots were replaced

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A node without room for new payloads stayed ready with another model than the fleet's.
- **Cause.** Each payload had its own timeout of 20 s, and each replacement started a new one.
- **Fix.** Each slot has that timeout too. It ends once the node holds the slot's live payload, the slot is empty, or the disk has not refused that payload for 5 s.
- **Test.** `replacements_do_not_restart_the_timeout_of_a_full_disk`, `a_held_payload_ends_the_shortage_of_its_slot` and the script of this name.
- **Cost.** After space is freed, such a node stays unready until the payload arrives, for up to 5 s.
