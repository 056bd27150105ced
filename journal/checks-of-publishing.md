# The checks of publishing

A review found checks that permitted more than their reasons. Each is now narrower, and has a defect or a corrupted history that it must report.

| Check | Now | Shown by |
|---|---|---|
| A withdrawal for a late record | Only for a removal from that pool | `WithdrawForLateRecord` |
| An outpaced node | Withdraws exactly when an invalidated job ends 3 s plus two merges after a retraction, and is then not ready | `WithdrawEarly`, `IgnoreWithdrawal` |
| A retraction that the disk has not stored | Withdraws the version within 2.5 s, however slow the disk is | `IgnoreWithdrawal` |
| Starvation | Excludes only the duration of invalidated jobs, and covers a pool that is withdrawn for them | `StayWithdrawn` |
| A deactivated predecessor | Must stay while it is served and the winner may arrive | `DropKeptEarly` |
| A rollback | Must wait for the records that its entry node had, and for the payloads of earlier writes | `SkipEarlierWrites` |
| Prerequisites of a retraction or a fork | Are compared with the entry node's ledger | `OmitPrerequisites` |
| The history checker's predecessor | Is the latest usable one after the last deactivation, also at the end of a run | Two tests in `check/tests/slots.rs` |
| The history checker's rollback | Includes the earlier writes, unless a fault or another entry node explains their absence | One test there |
| The scenario `retraction-stream` | Requires a withdrawal, unreadiness, and a version within two merges of each gap | A build without the withdrawal, run by hand |

## Errors of the oracle

In seed 95011670, a node completed a search over a link that lasted 65 ms, between two samples. The oracle now also samples the links at each answer.

Two seeds failed `NoSlotGap` on 1060378, and pass there with only these corrections, which make the check more lenient.

- **91005993.** The served contribution was retracted, and the oracle demanded a held predecessor. Only a waiting rollback selected that one, and a part of a
  rollback must not be published. Such a value no longer counts.
- **52007058.** A late write moved a served plain push to a slot, where it lost against the served contribution. A waiting rollback selected it again, and the
  oracle took that write for the one by which it had been served. It now takes the first selection, if the slot certainly had another contribution.
