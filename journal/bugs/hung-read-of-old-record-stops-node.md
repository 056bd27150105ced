# A slow read of an old record stops a node (open)

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** With over 65,536 records, one slow read of `records.log` stops every response, also of `/healthz`. An `audit` or a push to an old pool triggers it.
- **Cause:** `LogArchive::read_record` is called under the node's lock.
- **Possible fix:** Load old records outside the lock, and fail or repeat the request.
- **Test:** `hung_read_of_old_record_stops_node`, an expected failure.
