# A finalization ignored a cut-off member whose address was reused

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `fleet finalize` succeeded while a replaced member still served with the previous release.
- **Cause:** It omitted superseded members, and took a silent node for moved if a copy of its directory answered.
- **Fix:** It awaits the members that a wait awaits, through the same function, and the stopped ones as before.
- **Cost:** A node that was replaced or moved after a crash must be named with `--remove`.
- **Test:** `a_finalization_awaits_a_replaced_member_and_the_original_of_a_copy`.
