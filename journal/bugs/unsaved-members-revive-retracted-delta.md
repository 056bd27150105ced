# A failed save of the members was never repeated

- **Found by:** a model-run review of the design, and then shown on real nodes by an independent test.
- **Symptom:** 3 nodes had full disks while their fleet grew to 7. Long after that, they restarted behind a partition as a majority of 3, and served a retracted delta.
- **Cause:** The state machine took the list for saved when it emitted the effect, and the write could not use the reserved space.
- **Fix:** Each save yields `MembersSaved`, and a failed one is repeated every 5 s. It may take the last reserved space, which the replaced file returns.
- **Cost:** None.
- **Test:** `a_failed_save_of_the_members_is_repeated`, and the script `full_node_does_not_save_members`.
