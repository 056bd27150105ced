# `--wait fleet` misses nodes that were forced to start behind a partition (a limit)

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Three nodes announce their shutdown, and restart behind a partition with `--whole-fleet-start`. A retraction's wait succeeds while they serve the delta.
- **Cause:** The flag asserts that no other node runs, and here that is false.
- **Test:** The script of this name and `fleet_wait_misses_forced_restore`, at `d9e2014f`. Promise 49 states the limit.

## Why no fix is possible

Take a fleet, and a copy of one node's disk from before a retraction.

| Run | The fleet | The copy and 2 empty nodes | Required |
|---|---|---|---|
| A | Runs, and every member answers the wait | Never start | The wait succeeds, or none ever could |
| B | Is destroyed before the retraction | Start with the flag | They serve the delta: a saved write outlives all but one of its replicas |
| C | As in A | As in B, behind a partition | The wait fails, or they do not serve |

No message crosses the partition. So in C the fleet has the inputs of A, and the others have those of B. Each side acts as it does there, which violates C.
A lease would not help, since B may happen at any later time. `fleet_wait_misses_forced_restore` is run C on real processes.

## Rejected partial fixes

| Option | Why not |
|---|---|
| Await the members that have announced their shutdown | It covers the first script but not run C, which has no such member. Every wait would fail for 7 days after a node was retired, so users would add `--allow-unreachable`, which also exempts real partitions |
| Await them only if there are 3 | One stopped node and 2 empty ones can serve too |
| Refuse the flag on a node that stopped while others ran | That node may be the only survivor |
