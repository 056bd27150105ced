# The oracle forbade an eviction for a slot whose rollback waited for a repair

- **Found by:** The simulation, seed 150004335 on `a0200b5`.
- **Symptom:** `SafeEviction` failed with "which no planned write has".
- **Cause:** The oracle. A rollback waited for two live payloads that the node had found damaged, so a slot fetched its value from before the rollback. The oracle permits that while a live payload is missing, but counted the damaged files as present.
- **Fix:** A payload is missing there if the node has found damage and has no intact copy.
- **Test:** `a_damaged_payload_is_lacking_only_once_its_node_has_found_the_damage`.
- **Cost:** None in the product.
