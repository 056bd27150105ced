# Slow fsyncs withdraw a pool during a retraction (open)

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** With fsyncs of 3 s, all 3 nodes answer `catching_up` for about 4 s.
- **Cause:** The merge waits for the retraction's fsync.
- **Possible fix:** Merge a received retraction before it is stored. One that is then refused must still have no effect.
- **Test:** `slow_fsync_withdraws_pool`, an expected failure.
