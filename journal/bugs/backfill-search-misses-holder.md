# A new node's search missed retained payloads

- **Found by:** a model-run reading of the fix in [replacement-loses-rare-payload.md](replacement-loses-rare-payload.md).
- **Symptom:** A replacement became ready without a retained payload that only unlinked nodes held, so further replacements could lose it. It was not
  shown on real nodes.
- **Cause:** The search ran once, whoever answered, and a node that restarted with any blob skipped it.
- **Fix:** It is repeated until each member has answered or is marked down. Only a node with saved retention ages skips it, and ages are first saved
  after the copies are complete.
- **Test:** `the_search_for_retained_payloads_is_repeated_after_a_restart_and_for_a_silent_member`.
- **Cost:** A silent member delays the readiness of a searching node until it is marked down. A node that retains nothing searches at each start.
