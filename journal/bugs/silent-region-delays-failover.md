# A silent region delayed the failover

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A command waited 30 s if four URLs in a row were silent.
- **Cause:** Only the next three URLs were alternatives.
- **Fix:** All are, and are asked in groups that double in size.
- **Test:** `leaves_a_silent_node_although_the_next_ones_are_silent_too` in the client's tests.
- **Cost:** Each silent URL still takes about 1 s.
