# A distant node counted as silent

- **Found by:** an independent model-run test of the clients.
- **Symptom:** Over TLS with a round trip of 280 ms, every upload was abandoned after 1 s.
- **Cause:** A health check on a new connection takes three round trips, the timeout was 750 ms, and the upload's progress was ignored.
- **Fix:** The timeout grows with the node's last latency, which an overdue check still measures. An upload that advances is never abandoned.
- **Test:** `waits_for_a_distant_node_while_a_near_one_refuses` in the client's tests.
- **Cost:** A silent node that was slow is left after up to 5 s. The first slow read from a distant node may be repeated once.
