# Failing seeds about deferred writes, and about new nodes of the previous release

All replay on `407aee92`. None lost a write or published a wrong version.

## 810000376, 810000603, and 811000163 and 811000904 with `--sharing`: ties to a slot's past (product)

`SlotOrder`: a retraction's job also merged an unrelated write. A changed contribution was tied to every unsettled slot that had ever named it, even by a staging or many versions ago.
So the retraction waited for the merge of that contribution and of all that is tied to it. The first three traces show this. The fourth was not read, and passes with the fix.

| Option | Result |
|---|---|
| The oracle accepts such ties | Rejected. The rule that a retraction waits only for tied writes would become weaker |
| A tie needs the slot's published or next value | Too few: a version may have a plain push that an unpublished write has moved |
| A tie needs the published value or a later write, and all slots stay tied if none explains the last version (chosen) | The seeds pass |

Tests: `the_job_of_a_retraction_defers_a_contribution_that_has_left_its_slot_earlier` and `..._that_is_only_staged_for_its_slot`.

With the fix, 510003025 failed `SlotOrder`. A cut added a contribution through one slot, and deferred another slot that had had it two writes earlier. That is the version of a node to which the deferred write comes later.
The oracle had the same broad tie. It now accepts the deferral if the slot had left that contribution before the last version. The lowest order that explains that version was no sufficient bound, since the slot had selected its served contribution twice. A contribution that no slot explains is still reported:
`a_cut_may_add_an_earlier_contribution_of_a_deferred_slot_only_through_another_slot`.
821000409 with `--sharing` was the same with a removed contribution. That deferral is accepted only if the job keeps the slot's last value.

## 91001289: a slot returns to a predecessor (oracle)

The message was the same. A node had lost the served payload and the winner's, so the slot returned to an earlier contribution, as `docs/reference/slots.md` prescribes.
The oracle tied only the values from the last version on. It now adds the one earlier value that the job shows in a tied slot, unless the slot is emptied or its winner is retracted.
Whether the slot may return to that value is checked as before. Tying all earlier values would have hidden the product's bug above.

Tests: `the_job_of_a_retraction_may_return_its_slot_to_a_predecessor` and `..._must_not_advance_another_slot`.

## 840090 without `termination`: a successor whose clock is behind (product)

Wire 5 cannot announce a replacement, so the receiver infers it from an unknown node id that outranks the member at its address. A new node whose clock is behind first sends a lower incarnation.
It raises that once it has learned of its predecessor, but by then its id was known. The predecessor thus stayed in the majority, and a stopped fleet waited at 3 of 6 members.

The receiver now remembers such an entry, and infers the replacement when it outranks the member. Doing so for any known entry was rejected: an old disk that returns would supersede its successor.

Test: `a_new_node_of_wire_5_whose_clock_is_behind_replaces_a_member_once_it_outranks_it`.

## 811001280 with `--sharing`: three waits in a row (product)

`NoStarvation`. No member of a node's cell answered it. Its first ready write waited 2 s for a cut. The job then deferred a write that was 0.4 s younger, and waited 2 s for the owners.
The next job waited for them again, so that write took 5.6 s. A job without a cut has a set of its own anyway, so it now takes every ready write.

Test: `a_member_that_hears_no_cut_merges_all_its_writes_once_one_is_overdue`, which had asserted the deferral.

## 820000576: the founding write was aborted (simulation)

`NoStall`, on `12b29b7c`. The simulated client aborted the upload of the write that precedes the ephemeral nodes, and nobody repeated it. That upload is no longer aborted.

## 821000206 with `--sharing`, 1065 with `--ephemeral`, and 510003675

These were [fixed later](failing-seeds-of-961fa7e8.md).
