# A repeated push can displace the simultaneous next one (open)

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** A late rank repeats `push --slot` while the next checkpoint is pushed through another node. In 4 of 266 pairs both succeeded, and the earlier checkpoint stayed live. The next one is then listed as `inactive`.
- **Cause:** Since [an unchanged push advances its slot's head](../write-outcomes.md), it ties with a concurrent push, and a hash decides. A push to a slot by its name takes no [reservation](../conditional-writes.md).
- **Fix:** None yet. A write that raises only `minor` is read as a rollback, and a `major` raised by 2 breaks the search for ancestors, so another order needs a new record kind. A reservation for every slot push would also end the double success of two pushes with one head, and adds a round trip to the main job; it has to be measured first. The earlier behavior was not restored, since a delayed request then undid an acknowledged write without any sign.
- **Test:** The script `duplicate_push_displaces_simultaneous_push`, an expected failure.
