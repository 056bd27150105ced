# A slow node delays the rollback of many slots (open)

- **Found by:** an independent model-run test of the limits.
- **Symptom:** A node with 1 MB/s gets 3 MB/s of replacements in 80 slots, and still serves a removed push 80 s after the rollback.
- **Cause:** Not confirmed. Above `MAX_ACTIVE_TRANSFERS`, a replaced payload that has not started seems to lose its position in the queue, and the rollback waits for the last slot.
- **Possible fix:** Let a slot keep the deadline of its oldest unserved write, and fetch a rollback's payloads first.
- **Test:** `slow_node_delays_rollback_of_many_slots`, an expected failure.
