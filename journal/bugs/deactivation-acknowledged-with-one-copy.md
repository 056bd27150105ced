# A deactivation was acknowledged with one copy of its payload

- **Found by:** An independent model-run test of the open leads.
- **Symptom:** Two of the 3 named replicas were full and lacked the payload. After the third was lost, `activate` gave `version_gone`.
- **Cause:** After 2 s, [slow and full replicas were exempt](slow-or-full-replica-blocks-deactivation.md) from every file of an unpin or a deactivation.
- **Fix:** A replica can be exempt only from the base of a write that needs no payload. An unpin keeps that, since it is a remedy for full disks.
- **Test:** `a_deactivation_exempts_no_replica_from_its_payload` in `write/tests/exemptions.rs`.
- **Cost:** A deactivation waits like a push for replicas that lack its payloads, also behind a slow link, and gives `disk_full` unless 3 nodes can store them. The error names a retraction, which needs no space.
