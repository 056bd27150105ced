# The failing seeds of a1d53623

4 of 4,000 new seeds failed on a1d53623: 2,000 from 410000000, and 2,000 from 420000000 with `--sharing`. So did 410002319, which a later run found. Four more had failed on working
trees shortly before it. None lost a write or served a wrong model. All nine are in `the_seeds_of_fixed_bugs_keep_every_promise`.
The last four already pass on a1d53623, where their schedules may differ, so their causes come from the traces of the older builds.

| Seeds | Check | Cause |
|---|---|---|
| 410000094, 410000877, 410000960 | `Convergence` | The simulated operator did not unite a fleet that was not finalized |
| 420000860, 410002319 | `PreviousRelease` | The first write finalized an upgraded fleet |
| 771002086 | `NoStarvation` | The oracle missed a deactivation between two of its checks |
| 771002084 | `NoLeak` | [Wire 5 cannot relay a replacement](../members-by-node-id.md#wire-5), and the replacing node had gone back to it. The fleet was never finalized, and since 614686b1 only a finalized one must agree on its members |
| 771000122, 773000362 | `CatchUpBeforeServing`, `Convergence` | Two sides [derived different fleet ids](../fleet-identity.md#what-failed), when a fleet had only one |

## A second fleet beside one that is not finalized

A side without records accepted a write while it was cut off, which is the exception of promise 37. Both sides raised the alarm. The oracle recognized a founding only by its
`Identified` records, which neither a preloaded history nor a fleet of the previous release has. It now also follows a fleet's first records. The operator does what the manual says:
it finalizes each side, removing the members that belong to the other, and then unites them through `resolve_united_fleet`.

My first version left 410000960 failing. I suspected a refused finalization, and then a side that had not caught up. In fact the fault `UnknownRecord` declares its record through
`observe_history`, so both sides counted as the fleet of the history.

## An upgraded fleet without records

In 420000860, all 6 nodes had been upgraded before the first write, and one was restarting with the previous release. Its entry still had wire 6, so the write took the fleet for new
and finalized it, against promise 63.

| Option | Result |
|---|---|
| A first write needs an answer from every member | One failed node would leave a new fleet without the new formats |
| A node that has seen the previous release since its start founds no finalized fleet. Its saved entries count, including its own | It fixed 420000860, but not 410002319. That founder had been upgraded in its first second, behind a partition |
| A node saves that knowledge, and passes it on in its hello | Chosen. Both seeds pass |

## A change that was undone and repeated

A contribution was deactivated at 31.54 s and selected again at 31.79 s. The merge that started between them rightly lacked it, and each shared merge waited 2 s for partitioned peers.
The oracle checks every 0.5 s, and so counted one wait of 5.3 s. A stored write now ends the wait of exactly those contributions whose served weight it makes correct.
Running the whole check at each write would also have restarted the waits that are only briefly excused.
