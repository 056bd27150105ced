# The client gave up on a healthy write

- **Found by:** An independent model-run test of the limits that the journal and the documents admit.
- **Symptom:** `push` ended with `outcome_unknown` while a replica received the payload at 6 Mbit/s.
- **Cause:** The client's timeout assumed 5 MB/s between nodes. Other writes had only the idle timeout.
- **Fix:** When the timeout of any write expires, the client asks the node for `running_write_count`, and waits again if that is above 0.
- **Test:** `a_write_outlasts_the_idle_timeout_while_the_node_reports_a_running_write` in `crates/client/tests/failover.rs`, and `testing/cases/bugs/slow_replica_gives_unknown_outcome.py`.
- **Cost:** The count is the node's, not the request's. A lost request is noticed later while the node runs other writes, and behind a load balancer another node may answer.
