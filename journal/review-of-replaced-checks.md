# Review of replaced checks

A check may be replaced only by one as strict, and a promise may not become weaker. This model-run review read each such change since `64031bfa`, without having written any.

## Weaker, and restored

| Change | What would have passed | Now |
|---|---|---|
| `3a1b97f3`, the oracle's partial jobs | A retraction's job that also merges unrelated writes, and a partial job without a retraction or a shared merge | `SlotOrder` reports both. A planted job with one unrelated group fails seeds 2, 5, 8 and 34 |
| `c24ce203`, the guard of `fleet unite` | The guard ignored members that are down. One upgraded node, cut off from a whole fleet of the previous release, was united and so finalized. It would then refuse that fleet, and no command had named a member | A member that last ran the previous release blocks the union. The operator adds nodes and runs `finalize --remove`. The simulated operator can't add nodes, so a rare seed may fail `Convergence` in this state |
| Promise 25 | It allowed a wait "for its cut", which is up to 8 s, and includes waits for other payloads: `MAX_CUT_PAYLOAD_WAIT`, and `is_catch_up` in the proposer | The promise has the design's rule again, and those waits count as a bug: `a_ready_write_of_a_cut_waits_for_no_other_payload` |
| `367463f1`, a script | A version with both the old and the new contribution of a slot | The script compares whole sets again |
| `c2a065e0`, tests of stalled owners | They moved to a cell of 7, so a cell of 16 could have waited for longer than a local merge | A test with 1 and 3 stalled owners of 16 |
| The checksums of container 3 | Keeping the low 32 bits dropped `tensor_index << 40`, so a frame was valid at the same offset of every tensor. Two swapped frames decoded without an error | The index enters the low bits: `a_frame_is_refused_at_the_same_offset_of_another_tensor` failed before |
| `c2dd3b17`, a deletion without its list of writes | The loss of an acknowledged list, which no other check covers. The product does acknowledge a deletion without it: a retry after a crash repeats only the stored records, and the files then stay until a purge | Only that case is excused: `only_an_unacknowledged_deletion_may_lose_its_list_of_writes` |
| `1ab791be`, attribution | Directed simulations had no attributed write, although real ones are. That hid a loss in a slow handover, which has since been fixed | They are attributed. The expected failure at the onset of an overload tries 16 seeds |
| `8e8760e1`, `history_cost` | Any memory for the first replacements, which became a warm-up | They have the old bound, and later ones the new |
| `5b05fc4c`, models in memory | Every delta of the new system tests changes every chunk, so none checked a version with reused chunks against the offline merge | `versions_that_change_only_a_small_tensor_equal_the_offline_merge` |
| `6fcd2122`, a predecessor in a retraction's job | A replaced contribution that returns to a slot which is empty both before and after a waiting rollback, against rule 1 of the slots. The product did that | The exception is reverted, the rule covers every job, and [the product is fixed](bugs/failing-seeds-of-961fa7e8.md) |
| `dd9f16b6` and `05a7b81f`, slots that a cut defers | The deferrals are valid, but each leaves a slot unchecked, and such a slot explained any contribution that it had ever had. A cut with both deltas of another slot passed. That gap is older than these commits | A slot that has left a contribution does not explain it. A test lists all 16 sets of two slots, of which 5 passed and now the 4 valid ones do |
| `791afd2e`, `PreviousRelease` | The exception for a fleet that empty nodes have founded covered any node with that fleet's id, so also an unfinalized node that admits it without a union | The new fleet must not store the first one's records before the operator's union: `the_oracle_reports_a_new_fleet_that_admits_the_unfinalized_one_without_the_operator`. Still, no node goes back once such a fleet exists |
| `03d29333`, the operator | A node that waits for a superseded member, since every id that had run on a host counted | Only an id that no disk lists at that address is added |
| `e2659070`, three failing seeds | Their tests were deleted with their bugs, so the seeds no longer ran | They are regressions, with the other seeds of `961fa7e8` |
| `584e2192`, the guide's follower | Reloads in any order and number, and a model that is only close to the channel's | The exact list of reloads, and equal bytes |
| `ca62ccd6`, a lost attempt to delete or purge | With two entry nodes, the loss of an acknowledged list, and every file of the pool, also those that the remaining attempt had observed | Only an unacknowledged attempt may be lost, and the remaining one is checked in full: `a_pool_may_keep_only_what_a_lost_and_unacknowledged_attempt_alone_has_observed` |

## Weaker, and still so

| Change | What passes |
|---|---|
| `2ebeedd9`, seed 510003675 | It left the regressions. Its first bug keeps a test of its own, and the new one is a known issue. `b61ed24e` put it back after a schedule had passed. That issue is [fixed](bugs/failing-seeds-of-961fa7e8.md), and the seed is a regression again |
| `73aef984` | The limit of 10 s at the onset of an overload, which `ea1216ba` had added, became an expected failure and a known issue |
| `90e1a3bb` and `65ea3085`, cuts | No write waits for another payload now. But it waits for its own payload to reach the other members: up to 3 s for an eighth of them, and else up to 30 s instead of 8. Promise 25 is unchanged and allows 1.5 s, and `NoStarvation` allows 5 s and several merges. The known issue had been deleted. It is listed again, with the expected failure `a_ready_write_waits_for_one_pause_while_other_members_lack_its_payload` |
| `f2d3fbd0`, repeated reads | A withdrawal for an unstored retraction that ends within 60 s, although the runner does not know that an fsync was slow. Promise 12 permits it for a slow disk, and no repeated read is easier to pass later. The simulation's `Availability` requires a late or refused record, so only a delay in the node's own driver goes unseen. Reverted since, after [the fix](bugs/slow-fsync-withdraws-pool.md) |
| `c4f3560e` and `f3beb595`, fewer tests at once | The cases, limits and seeds are the same, and a failed step still fails the script. But the cases no longer stall each other, which had probably shown [a bug](bugs/blocked-log-stalls-writes.md). That has its own script now, and the scenario `slow-fsyncs` injects the stall |
| `584e2192`, the manual's fleets | The guides run on 3 nodes, and the manual starts 5. There an entry node may lack a write that it has acknowledged, so a next command without `--wait` may miss it. No promise excludes that. Reverted since, after [the fix](bugs/entry-node-lacks-own-write.md) |

## As strict

| Change | Reason |
|---|---|
| `4ffc0be9` | It needs both a started deletion and a damaged replacement. Its test shows that the deletion alone is reported |
| `791afd2e`, clones and superseded members | The model was wrong, and each correction has a test |
| `03f85eba` | The operator acts only in the case that promise 37 already named |
| `46e39925` | It needs a minority on the disks and a node's `NoMajority`. A wrong member that is stored on one disk is now excused, but gossip would have stored it on all |
| `4b8d6af4` | Promise 32 forces that removal, so it is no evidence of a rollback. Any other removal still is |
| `7ffb51f2` | It excuses a rollback only if the last version may have all of it. Its test shows that a split is reported |
| `bf066d23` | The downloads still exceed the free space by 5 models. A disk with less than the headroom now retains no replaced payload, which promise 54 allows |
| `2ebeedd9`, cancellations | The seeds include the old ones, with the same counts for each. The counts only show that the test is not vacuous |
| `674e8fed` | The same defects must fail the same checks |
| `c7e53012`, `b97f88ab` | Only the set-up changed, and the precondition is still asserted |
| `3a1b97f3`, unit tests | They accepted one more push in a retraction's version, but later commits restored them |
| `ea1216ba` | The lag is now checked from the first push. The times that omit slow nodes belong to new tests |
| `6241323e`, `774c2e2e` | Each count of planes is equal or lower. A burst of 2 to 4 deltas lost its copy of the sums, which costs a retraction at most 4 subtractions, and no test asserted it |
| `b61ed24e`, the operator | It needs a node's `NoMajority`, and at most half of the node ids running after every replacement. It did not hide 840090, in which a replaced member still counted |
| `f7c23fae` | The old faults remain, and only a stopping node is an outage. A measurement permits an eviction at that instant, and only below the headroom's upper limit. Its size is left to the directed tests |
| `b97012ac` | It permits one transfer for each retracted link that a file needs and the node lacks. Promise 35 forbids peers to send it |
| `1ab791be`, short merges | The same defect must fail with the same message |
| `027c897e` | The product now refuses the old set-up. The same files are expected after a restart with that limit, and the refusal too |
| `a37ad1f6` | A random seed has at most 64 stripes, so its delay is unchanged. Larger models only get slower |
| `02c09bf9` | Only the set-up changed: the nodes now start with the other key, and the same exit is required |
| `3153503a` | Without ephemeral nodes every rule is unchanged. Such a node is no replica, no stale contact that excuses a missed write, and no part of a quorum |
| `822b17f4`, promise 46 | The patch goes only to a reader that has hashed every chunk of the gone version with the node's nonce, so it gives nobody new bytes. The test still requires that others get none, also with the public hashes as a proof |
| `3773414e`, `362aa7f6`, `d076d1f0`, `41368471` | Each requires a refusal where a push was accepted, or turns an expected failure into a test. The changed set-up is one that the product now refuses |
| `e2659070`, purged links | The reference says that no node sends one. Only the link's own repair is excused, and its deletion is now required |
| `1f819d68` | It requires a heal where the tests had accepted two fleets |
| `2a204593` | It checks a slot that the rule before `dd9f16b6` also checked, by the rules of every job |
| `9268b770` | It needs a failed read and a node that does not hold that payload, which is when the slot may show its predecessor. Its test shows that the repair ends it |
| `d2414761`, 166 deleted scripts | `scripts/test` ran none of them, and still runs every script that it ran. That another test covers each one was not checked: the bug files of 148 name an existing test |
| `b4758034`, `4403ad25`, `96cc81b9`, `dbc51aff` | The old cases keep their limits, or have lower ones. One test only moved |
| `a3da1ac0` | A measurement, which subtracted two times in the wrong order |
| `d93bba57` | The time is still beyond the timeline's last key |
| The moves of the manual | Only links and docstrings changed in the promises and the scripts |
| Promises 23 and 35 | The design requires both changes, and 35 gains a rule |
| The exclusion in `NoStarvation` | It dates from `68ad6e05`, and is unchanged. It takes out only the duration of a job that a retraction has invalidated, which promise 32 forbids to publish |

## Can a shorter hash publish a wrong byte?

**XXH3 in shared merges: no, short of a collision of 64 bits.** Two members each compute BLAKE3 and XXH3 of every chunk, and the stripe's hash covers both. The requester computes
XXH3 of the bytes that it has written. So the model's hash always comes from two nodes, and a wrong patch, reference or decoder passes with a probability of 2^-64. A download then still refuses the chunk by BLAKE3.

**Frame checksums of 32 bits: yes, once in 2^32 damaged frames.** A merge reads frames and the base without BLAKE3, so damage between two scrubs meets only this checksum. It was 2^-64.
A shared merge outvotes such a node, but a local one publishes the bytes until the divergence is found. A thousand damaged frames a day would give one case in 12,000 years, so the size stays.
