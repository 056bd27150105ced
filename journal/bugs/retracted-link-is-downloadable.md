# An admin could download a retracted link

- **Found by:** An independent model-run test of storage.
- **Symptom:** While a node could not rebase the payload above a retracted link, `GET /v1/payloads/HASH` returned that link.
- **Cause:** The route opened any held file.
- **Fix:** `GET` gives `not_found` for every retracted or purged payload. `HEAD` still shows whether the node stores it.
- **Test:** The system test `a_retracted_link_that_cannot_be_deleted_reaches_no_client`.
- **Cost:** None.
