# A response described the state before its write

- **Found by:** an independent model-run test of client histories.
- **How it showed:** A new pool had generation 0, a policy had its previous rules, and a deactivated contribution was listed as kept.
- **Cause:** Three other nodes had acknowledged the write before the entry node stored it.
- **Fix:** Before these responses, an entry node that is no replica waits until it has a replica's records.
- **Test:** `testing/cases/bugs/write_response_has_stale_state.py`.
- **Cost:** These writes wait for the entry node's fsync, and give `outcome_unknown` if that takes 10 s.
