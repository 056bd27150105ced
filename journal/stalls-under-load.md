# Writes that stall for 20 s on an overloaded machine

In [one run of the fault scenarios](fault-testing.md#three-failed-scenarios), pushes took up to 20 s in three clusters at once, and
some were refused after 7.5 to 19 s. The load average was over 700 shortly afterwards. Nothing else was recorded.

## Reproduction

The release fe223f3 ran the heavy load (8 nodes, 1,200 writes a minute of 64 KB) without faults, on 4 cores. Threads that
spin were added to those cores for 30 s. Every node thread's state, system call and `schedstat` were sampled about 3 times
a second. The 32-core machine was shared, and runs of one configuration differ widely.

| Spinning threads per core | Slowest push of each run | Refusals over the limit |
|---|---|---|
| 0, on 28 cores, for 300 s | 0.5 s | 0 |
| 22, which is a steady load average of 700 on 32 cores | 0.7 s | 0 |
| 100 | 17.1, 25.1 and 4.2 s | 4, 47 and 0; the slowest after 11 and 19 s |
| 100, with `setpriority` failing, so that all threads have one priority | 1.4, 17.0 and 4.1 s | 0, 4 and 0 |

A burst of 80 runnable threads per core for 20 s also gives a load average of 700 on 32 cores. That the original run had
such a burst is an inference from the same symptoms.

## Cause

**The nodes wait for the CPU.** In the run of 17.1 s, their tokio threads ran for 5 s and spent 464 s in run queues. On
average 0.7 of about 340 were in an uninterruptible wait, so the disk, the first guess, was not the cause. Nor was priority
inversion, the second guess: the stall also occurs with one priority, and threads of a low priority account for under 1% of
the long lock holds below.

**Two lock convoys amplify that wait, and they are the product's.** On the slowest node, the state lock had sleeping waiters in
75% of the samples, 17 threads on average. An instrumented build logged each hold of over 20 ms, with its context switches:

| Holds of over 20 ms, summed over 8 nodes | Run 1 | Run 2 |
|---|---|---|
| The holder was preempted | 57 s | 43 s |
| The holder slept | 31 s | 9 s |
| Of both, in `finish_merge` | 57 s | 37 s |
| Longest | 3.7 s | 0.9 s |

1. Effects are dispatched under the state lock, and many wake a thread: `spawn_blocking`, a new merge thread, the record log's
   channel, a write's waiter, the timer and the event stream. The woken thread preempts the holder, 2 or 3 times per
   long hold, and the holder then waits behind the spinning threads. Only the connections' wakeups follow the unlock.
2. Each file operation and each publication calls `spawn_blocking`. tokio's blocking pool has one mutex, under which it also
   wakes and creates threads. A second contended mutex had exactly the callers of `spawn_blocking` as its waiters, so it is taken to
   be that one. A holder of the state lock sleeps on it, and the pools grow: from 249 to 636 threads in the cluster.

## Options

A prototype deferred wakeups until after the unlock. One binary ran with and without that, alternately.

| Variant | Holds of over 20 ms | Slowest push |
|---|---|---|
| Unchanged | 12, 73 and 97 s | 2.5, 11.0 and 16.3 s |
| Only `spawn_blocking` and new threads deferred (one run) | 14 s | 15.1 s |
| All wakeups deferred | 0.9, 1.3 and 2.9 s | 4.2, 5.3 and 13.6 s |

Deferring all wakeups removes the first convoy, but not the stall: in the run of 13.6 s, the second mutex had waiters in 61%
of the samples. The prototype was also wrong. It sent version events after the unlock, two of them changed order, and
`ordered-versions` caught that. It was not committed.

The complete fix has two parts:

- Under the state lock, only append to each component's queue, which keeps the order. Collect the wakers, and call them after
  the unlock, as `StateGuard` does for connections. That includes the version events.
- Give storage a queue with a bounded count of threads, woken once per batch, instead of one `spawn_blocking` per effect.

The first part is built, except that version events are still sent under the lock, which keeps their order. `DeferredWakeups` collects the
other wakeups of the locking thread, `spawn_blocking` and new threads included, so no holder of the state lock sleeps on the blocking pool's
mutex. The second part is not built, and the reproduction has not been repeated.

Even then, a thread that gets 1% of a core is slow. No run of the release lost a write or served a wrong model; all their
violations were of `prompt-refusal`, which is not told about the starvation.

## The checks changed by 9e48316

Nothing remains to restore. The second review had already given `steady-writes` its open loop back. `prompt-refusal` counts
from a later time only if a recorded fault ends the quorum during the write. It excuses no stall: it reported the refusals above.
