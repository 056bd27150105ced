# An unread pin did not keep its payloads

- **Found by:** an independent model-run test of storage.
- **Symptom:** A sole survivor with one unreadable block of its log deleted a payload whose pin or resubmission was in that block.
- **Cause:** The hold `UnreadRecords` covered only the files that no known record named.
- **Fix:** It covers every file of the start that the records don't need at the catch-up.
- **Cost:** With a bad sector, those files stay until the operator deletes `records.unread-N`, also retracted ones and on a full disk. A payload that is removed after the catch-up has no such hold, so that later retractions still delete their files.
- **Test:** `a_replaced_or_retracted_payload_stays_while_records_are_unread`.
