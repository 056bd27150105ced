# Page search misses second slot (open)

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** For a contribution that is live in the slots `daily` and `best`, the search for one of them lists nothing.
- **Cause.** A listing entry has one `slot`, and the page matches only that.
- **Fix to try.** `create_entry` can list the other slots in which the contribution has the same state, and the page can match those too.
- **Test.** `page_search_misses_second_slot.py`, which is expected to fail.
