# Review of replaced checks for teams and histories

An independent model-run review read these checks at `a3df5d79`. It wrote none of them.

| Change | Promise | Verdict | Reason, and what would close a gap |
|---|---|---|---|
| 071e32a0: `correct_revision` | 34 | **Weaker than needed** | The old rule was wrong across a partition, but any network fault now excuses a stale revision, on any node, from 12 s before the retraction. Called with stub entries, it excused a `--resubmit` at the retraction's own entry node, 99 s after a `--wait fleet`, for an `isolate` of another node that had ended before the retraction. So it did for `drop_payloads`. Promise 34 applies in both. Require that the push may have reached a node other than the retraction's, that no fleet wait of the retraction has succeeded, and a fault that blocks records |
| 8d34de76: `list_slot_winners` | 51; slots.md, Partitions | Right, with one small gap | A duplicate must beat a deactivation, and lose to a push and a rollback, as documented. But `[rollback, confirm]` against `[deactivate]` now allows both winners, where the old rule required the first side, and so does "a duplicate beats the deactivation of a single contribution". Test `"confirm" in suffixes[side]` for that comparison |
| 071e32a0: `has_changed_slot` in `has_won` | 49; versions.md | As strict | The two old checks contradicted each other. Success is no longer required exactly where the other check requires a failure. Neither reads timestamps or `concurrent_count`, which the manual's rule has, so the check cannot report a wait that fails for a later write; that was so before for the required failure |
| 1345f71f: `every_removal_but_a_retraction_leases_the_base_unless_it_is_lost` | The lease of the base | As strict | The assertions are unchanged. The old request had no heads and deselected nothing, so the new one covers a real deactivation. This test no longer covers a team deactivation that changes nothing |
| 1345f71f: the oracle's `UnobservedActivation` | 51; governance.md | Weakens nothing, but one-sided | It requires an admin, a listed id, and a selecting slot of that team with an unobserved head. It would also accept that error for a retry, which must succeed. This commit adds no check that reports a missing error, which was the bug. The two unit tests cover both directions |
| ca4399b1: the oracle's suffix `!` | 66; audit.md | As strict | Exactly one stored form is accepted, as before: `score!a` and `score!b` match no request, and `has_expected_keys` still requires the suffix exactly for another team's key. The listed `KEY!TEAM` and the admins' retries are covered by unit tests, not by this ledger |

The first two rows were checked by calling the functions, and the others by reading.

The first two rows are corrected as the review asks. The rule for a rollback's wait was [undone](bugs/rollback-wait-misses-push-to-unchanged-slot.md), so the history check reports that open bug.

Another independent model-run review read those corrections, and the tests that `75aacff0` changed. It accepted all three. `correct_revision` is stricter, but without a fleet wait it still excuses a resubmission at another node
for a fault that ended up to 12 s before the retraction. The tests that `75aacff0` deleted covered only the rule that it undid.
