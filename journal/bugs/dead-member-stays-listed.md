# A crashed member stayed listed as live in a non-transitive partition

- **Found by** an admission in [the design](../membership.md#flapping-in-a-non-transitive-partition), and reproduced in the simulation.
- **Symptom.** One of 100 nodes reached only 2 others, and crashed. The fleet listed it as live for 3 more minutes; the limit is 17 at 1,000 nodes.
  `--wait fleet --allow-unreachable` waits for such a member.
- **Cause.** Only the nodes that dial a member mark it down. They all delayed their marks, since it had refuted earlier ones.
- **Fix.** A node dials a peer whose accepted link ends after at least 10 s. The member is now marked down after 4 s.
- **Test.** `a_member_that_only_its_own_dials_have_linked_is_marked_down_after_its_crash`.
- **Cost.** One more temporary link after a change of the overlay. A partition of 1,000 nodes and its heal cause no more dials in all. A member that runs but cannot be dialed is still marked down at the delayed rate, and refutes that.
