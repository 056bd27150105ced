# The Hub protocol listed removed pins

- **Found by:** an independent model-run test of write semantics, and one of the clients.
- **Symptom:** `refs` had a tag for an unpinned name, and two for a moved one.
- **Cause:** `list_hub_refs` did not look at a pin's state.
- **Fix:** It skips unpinned ones.
- **Test:** `a_removed_pin_is_no_hub_tag` in the system tests.
- **Cost:** None.
