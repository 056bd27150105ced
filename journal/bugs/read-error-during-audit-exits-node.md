# Two failed reads of an old record end the node

- **Found by:** a model-run design review, and shown by an independent model-run test of its leads.
- **Symptom:** A read token's `audit` made the node exit with "has lost an old record", after two reads of an intact record gave EIO or ENOMEM.
- **Cause:** `LogArchive::read_record` cannot fail, and took any error for a loss.
- **Fix:** The audit [loads the record outside the lock](../old-records-outside-the-lock.md), and an error fails the request. A read that [remains under the lock](hung-read-of-old-record-stops-node.md) is repeated for 10 s, and then ends the node.
- **Test:** `an_interruptible_read_needs_a_load_whose_failure_is_returned` and `an_old_record_is_read_again_after_an_error`.
