# A read error hides a retained file from new nodes (open)

- **Found by:** an independent model-run test of storage.
- **Symptom:** New nodes never copy a retained file whose only holder could not read it during their start. Nothing is pending, so the replacement of that holder loses it.
- **Cause:** A file under repair is in no retention page, and a search gets the answer that the node lacks it.
- **Options:** Listing the file is not enough, since the next complete search ends the deferred copy. Counting it as held in a search would make every node dial it for a lost payload, and delay that alarm. A fix needs a third answer, and an event when the file is readable again. None was built.
- **Test:** `read_error_hides_retained_file_from_new_nodes`, an expected failure.
