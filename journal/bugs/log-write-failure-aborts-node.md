# A failed log line aborted the node

- **Found by:** an independent model-run test of operations.
- **Symptom:** With a full log disk, requests lost their connections, the process aborted, and it did not start again.
- **Cause:** `tracing-subscriber` reports a failed write with `eprintln!`, which panics when standard error fails too. `cluster up` had an
  `eprintln!` of its own.
- **Fix:** `log_internal_errors(false)`, and `print_warning` in `cluster up`.
- **Test:** `a_node_whose_log_cannot_be_written_joins_and_stops_normally` in the system tests.
- **Cost:** Log lines that cannot be written are dropped silently.
