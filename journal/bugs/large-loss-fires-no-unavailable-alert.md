# No alert fired for over 2,048 unavailable payloads

- **Found by:** an independent model-run test of the paged monitoring of backlogs, which caused it.
- **Symptom:** After the loss of 5,000 payloads, no series of `MergemeshPayloadUnavailable` lasted for the rule's minute.
- **Cause:** The metrics export the first 32 problems, and their order followed the rotating page.
- **Fix:** `iter_unavailable` is ordered by id.
- **Test:** The script of this name.
