# A read error hid a retained file from new nodes

- **Found by:** an independent model-run test of storage.
- **Symptom:** New nodes never copied a retained file whose only holder could not read it during their start. Nothing was pending, so the replacement of that holder lost it.
- **Cause:** A file under repair was in no retention page, and a search got the answer that the node lacked it. After a restart, such a file did not count as retained either, and was deleted after 60 s.
- **Fix:** A page lists the files under repair, and a partial file with a read error counts as one. A search has a third answer, "unreadable", also for a file whose base or link is. The copy then stays pending, and its search repeats at intervals that double from 5 s to 5 minutes. Counting the file as held would have delayed the alarm for a lost payload.
- **Cost:** A new node becomes ready only once the transfer of such a file has found no holder. 3e43869e ignores the third answer, and does not give it.
- **Test:** `an_unreadable_file_of_a_deleted_pool_is_kept_and_listed`, `a_copy_stays_pending_while_a_member_cannot_read_its_file`, and the script `read_error_hides_retained_file_from_new_nodes`.
