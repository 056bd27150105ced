# A resumed pull ignored the version that its node served

- **Found by:** an independent model-run test of merges and readers.
- **Symptom:** After a failover, it failed with `catching_up` after 30 s.
- **Cause:** Every attempt asked for the interrupted digest, whose payload that node was still fetching.
- **Fix:** After a node's transient error for that digest, the attempt asks for `latest` or the name again.
- **Test:** `testing/cases/bugs/resumed_pull_ignores_served_version.py`, which `scripts/test` runs.
- **Cost:** The pull may get an earlier version than the interrupted one, as a new command would.
