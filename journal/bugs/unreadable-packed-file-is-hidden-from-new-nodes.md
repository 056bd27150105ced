# An unreadable packed or partial file was hidden from new nodes

- **Found by:** an independent model-run test of the fixes for storage.
- **Symptom:** New nodes never copied a retained file whose only holder had read errors on `packed` or on a partial file at its start. Nothing was pending, so the replacement of that holder lost it.
- **Cause:** The holder did not know which blob the file had, so [it could not answer "unreadable"](read-error-hides-retained-file-from-new-nodes.md) for it. Its retention page looked complete, so in a small fleet nobody searched.
- **Fix:** While a node has such a file, it answers "unreadable" for every blob that it lacks, and sends `UnidentifiedFiles` before each page, which makes the new node search. Withholding the page would let one bad sector block every new node. A search after every listing would block a fleet with fewer than 3 live nodes.
- **Cost:** One message of wire 7. While the error lasts, new nodes also list as pending the retained files that every node has evicted, until their period ends or that node is replaced.
- **Test:** `a_node_with_an_unidentified_file_answers_no_search_with_an_absence` and `a_new_node_searches_for_the_retained_payloads_that_an_incomplete_page_lacks`.
