# A node evicted the predecessor of an inactive payload that it lacked

- **Found by:** A model-run reading of the code.
- **Symptom:** A replaced payload expired on a node without its successor, if that was deactivated or its activation was cancelled. If the successor was lost, the slot had no payload left.
- **Cause:** Only a slot's live selection counted as the successor, also in the oracle.
- **Fix:** The contribution of the slot's head counts, live or inactive. The predecessor of a cancelled activation stays `replaced`, as if the deactivation had come last.
- **Test:** `a_replaced_payload_also_waits_for_a_successor_whose_activation_is_cancelled` in `blobs/collector_tests.rs`.
- **Cost:** The predecessors of a lost inactive payload stay until it is retracted.
