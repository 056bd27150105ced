# The fleet's status gave a down member the release and the keys of another node

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** After a replacement at the same address, every member appeared upgraded and rotated.
- **Cause:** The reports were indexed by address.
- **Fix:** They are indexed by node id and address.
- **Cost:** None.
- **Test:** The system test `a_replaced_member_has_neither_the_release_nor_the_keys_of_its_successor`.
