# A node at another member's address counted twice in a cold start

- **Found by** an independent model-run test of operations.
- **Symptom.** 3 stale nodes of 6 became ready, and served a retracted delta to a revoked token.
- **Cause.** A member counted as gone if any node ran at its address, and the moved node had overwritten that member in its own directory.
- **Fix.** Only a node id that was not remembered replaces a member, and a node remembers the id that its address had.
- **Test.** `a_member_at_the_address_of_another_counts_once`.
- **Cost.** A member whose directory was overwritten with a copy of another's counts as stopped, so such a fleet may need `--whole-fleet-start`.
