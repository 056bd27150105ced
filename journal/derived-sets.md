# Sets that few members ask for

## Problem

An owner had one thread and one copy of each stripe's sums. A member that had fallen behind asked for a set of its own. After 3 s that session passed all others, and it moved the sums
to its set, so the cell's next version had to move them back. On 16 machines a small push took 20 s for that reason, with eleven nodes idle.

## Options

| Option | Outcome |
|---|---|
| Give an overdue session one stripe, and restart its wait | Rejected on paper. One stripe without sums took up to 1.8 s in the scripts, and the sums still move |
| Compute such stripes in slices on the owner's thread | Rejected on paper. Each slice opens every delta again, and the scan of a delta cannot be sliced |
| Refuse such sets | Rejected. Without cuts every member may have a set of its own, and each would merge alone |
| Recognize a lagging set by its obsolete members | Rejected. A request can overtake the record that explains it, and a retraction returns to an earlier set |
| Count the requesters, and derive other sets on a second thread (chosen) | The engine already derived earlier versions from copies of single tiles, without the lock of merges |

The current set is one that more than a third of the cell waits for. The owner's own set counts at once, so a healthy cell never waits for that quorum. It stops counting once the sums
have moved to another set for a quorum, which shows that the owner is behind. The same rule keeps its warm-up from moving the sums back.

A derivation has niceness 5, and pauses between chunks while the current set has work, except for 0.1 s of every 0.8 s. Its queries stay in the queue, so it ends if its set becomes current.
It starts 0.25 s late, since a stripe that is derived just before the cell asks for it would leave its sums a version behind. An owner that merges locally has no such delay.

The stripes that an owner keeps for a suspect were the most recently requested, so one member's requests displaced them. They are now the most requested.

## Results

Each figure is one run of a script with 16 processes, on 20 cores that other builds and tests shared, at a load average of 50 to 130. Only the ratios within a run mean anything.

| The healthy members' slowest write, in times their usual one | Before | After |
|---|---|---|
| `lagging_member_stalls_cell` | 72 (38.1 s) | 1.7 (0.70 s) |
| `lagging_member_delays_retraction` | Not run; 7.4 and 9.6 s on an idle machine at `3e43869e` | 1.5 (0.33 s) |
| `resumed_member_moves_sums_of_cell`, the first push | 12 (5.9 s) | 16 and 10 (5.9 and 5.2 s) |
| The same, later pushes | 55 (27.6 s) | Up to 2.5 (0.94 s) |

The first push after a resumption did not gain. The resumed member is an owner again at once, with sums that it must rebuild, and its replacements have none either.
With the requester's changes of `7d8514ce` too, it took 3.5 and 3.3 s, and 3.1 s in the control, which restarts the member.

The first version delayed derivations on owners that merge locally too, and let an overdue own job wait behind the paused stripe of another set. Both were found by reading, and have unit tests.
