# A restart forgot deferred copies

- **Found by:** reading the code of deferred copies.
- **Symptom:** After a restart, a node neither counted nor resumed the copy of a retained file whose holder was down.
- **Cause:** Saved retention ages tell a start to skip the search, and the node had saved them before it deferred the copy.
- **Fix:** It saves an empty list when it defers a copy.
- **Cost:** A restart before the copy ends restarts the periods of the node's retained files.
- **Test:** `a_node_with_saved_ages_searches_for_a_deferred_copy_after_a_restart`.
