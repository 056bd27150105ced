# The independent history check

## Problem

The harness's checker was written with the product. An independent model-run test wrote a second recorder and checker, but that found none of the 108 known bugs of 3e43869e:
it checked neither which concurrent write wins, nor waits, followers, resumed runs or backups. Another such test extended it to those kinds. It is in [testing/history](../testing/history/README.md), whose page lists what it cannot decide.

## That it detects bugs

On 3e43869e, 9 histories showed waits that succeed for lost writes, wrong winners, two promotions with one `--expect`, resumed runs that undo removals or have another base, a follower that stays at an isolated node,
the loss of every pool after read errors, an eviction by a refused push, and backups without the payloads of pins. They showed no split rollback and no late refusal; only the self-test exercises those checks. It detects 22 of 22 injected defects.

## Results

| Commit | Histories | Writes | Faults | Hashed downloads | Checks | Violations |
|---|---|---|---|---|---|---|
| ea000191 | 23 | 8,839 | 503 | 21,844 | 503,528 | Three histories had a wait that succeeds for a lost write, and one the eviction below. No loss, divergence or crash |
| 3b37f70e, seed 31, without `full-disks` | 6 | 1,702 | 128 | 5,107 | 100,422 | None |
| 40fac922 with the next fix of `deactivate --team`, seed 52903, `conflicts` and `default` | 2 | 1,317 | 42 | 2,477 | 76,340 | [A missing `conflict` flag](bugs/reselection-hides-weight-conflict.md), and the checker's count of duplicates below |
| The same, `conflicts` with seed 52904 | 1 | 143 | 31 | 544 | 13,485 | Only the checker's two other errors below |

## Changed checks

`full-disks` with seed 1 blamed an invalid push for an eviction. The node's log has that eviction directly after a rebase, 15 s after a start, so it was the headroom's. The scenario now waits 30 s before its invalid pushes.
A second reader found it as strict: the promise is about refused pushes, the comparison is unchanged, and 3e43869e still fails it.

`conflicts` counted a duplicate as a push, so it required a duplicate and a push to beat one push. [A duplicate now ranks below a push](bugs/duplicate-push-undoes-simultaneous-rollback.md), so that is a tie.
On a tie, the check now requires duplicates to beat a deactivation and to lose against a rollback.

It also required the wait of a rollback to succeed if that had won its own slots, and to fail if the other side had changed another slot. Where both apply, it now requires the second, which is [an open bug](bugs/rollback-wait-misses-push-to-unchanged-slot.md).

It expected the next revision from a `--resubmit` on the other side of a partition than the retraction, which promise 34 excludes. If a network fault overlaps them, it now checks that push as one of the previous revision.

## The run at `1dae7cf5`

The seven default profiles and `mixed` ran once each with seed 90417, on a busy machine: 3,673 commands that write, 175 faults and 192,138 checks. The only violation, in `conflicts`, is that open bug of a rollback's wait.
[Its README](../testing/history/README.md#what-a-history-cannot-decide) lists the promises that it cannot decide.
