# Two failed reads of an old record end the node

- **Found by:** a model-run design review, and shown by an independent model-run test of its leads.
- **Symptom:** A read token's `audit` made the node exit with "has lost an old record", after two reads of an intact record gave EIO or ENOMEM.
- **Cause:** `LogArchive::read_record` cannot fail, and took any error for a loss.
- **Fix, in part:** The read is repeated for 10 s. It still runs under the state's lock, and an error that lasts longer still ends the node instead of the request. That is open, as `hung_read_of_old_record_stops_node`.
- **Test:** `an_old_record_is_read_again_after_an_error`.
