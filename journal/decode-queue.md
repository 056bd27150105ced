# The decode queue

## Problem

An encoding can cost far more than its size: 6.5 KB of factors take 16 MB once decoded, and rank 256 takes 16 times the work of rank 16.
The entry node verified every upload at once, and the other nodes verified two at a time in the order of arrival.

| Load | `e6447fa` | With the queue |
|---|---|---|
| 64 invalid uploads of 6.5 KB | 2.3 GB | 53 MiB |
| 10 adapters of rank 256 on 3 two-core nodes | Refusals, and a retraction served after 130 s | No refusal; 53 and 66 s |
| Another team's 1 MB push during 30 adapters of rank 64 | Up to 13 s | Up to 1.4 s |

The last column is from a build of the dev profile, on a machine at a load average of 35 to 80. With the changes of
[push-pipeline.md](push-pipeline.md), a release build at a load average of 45 gave 40 MiB, 9 s and 0.4 s. Each is one run.

## Choices

- **Few decodings run, each on all threads.** That bounds memory without an estimate of each one's need, and the first of a burst ends
  sooner than if all shared the cores.
- **The offer names the team.** A replica decodes before it has a record, so it had no other way to take turns. Turns by pool would
  not separate 40 teams in one pool.
- **A replica reports that it is decoding, and that counts as progress for 10 minutes.** A counter of the queue's steps would also tell a
  hung decoder, but needs an event for each step. The coordinator still adds other replicas, so a busy one is passed.
- **A retraction's merge delays the start of a large decoding for at most 10 s.** Without a bound, a long merge in one pool would stop
  pushes to all others.

A retraction's merge still adds the contributions that became ready with it, and in the burst above that is most of its time. Leaving
them to a second merge would make nodes aim at different sets, which shared merges need to avoid.

## Bursts on two cores

Every step of an early verification waited up to 10 s for a retraction's merge, while it held one of the two permits. Behind a merge of 50 s,
acknowledgements thus took 23 to 32 s. Now a merge pauses decodings once, a step covers about 128 MB, and three classes have their own permits:
what an acknowledgement waits for, complete files, and files that are still arriving. Ordering by size was not built: an adapter and a checkpoint
have the same canonical size, and cost within a factor of two.

The open question was whether an acknowledgement's decoding should pause at all. A burst of 3 adapters, 2 checkpoints and a retraction went to
`lab-shared` with 8 slots on 16 two-core machines. Each row is one schedule on one build with a switch, and the rows span three states of the merge.
A cell has the seconds with the old queue, which pauses, and then with the classes and no pause for acknowledgements.

| Build, schedule | Median adapter acknowledged | Retraction served by all | Last push served by all |
|---|---|---|---|
| 1, a | 10.4, 7.8 | 8.4, 10.5 | 25.9, 27.9 |
| 1, b | 11.3, 5.8 | 9.7, 10.7 | 25.0, 26.9 |
| 2, a | 7.8, 6.5 | 3.5, 4.7 | 25.1, 26.5 |
| 2, b | 9.8, 7.3 | 4.5, 5.7 | 25.8, 25.0 |
| 3, a | 8.5, 8.9 | 3.7, 5.2 | 21.2, 25.3 |
| 3, b | 9.5, 5.6 | 4.3, 7.1 | 19.0, 20.3 |

The guess that earlier acknowledgements would shorten the time to fleet was wrong. They came 2.6 s sooner on average, but the retraction and the last push
were each 1.6 s later. The cores are saturated, so an entry node that verifies is a slower owner and seeder for all others. A lower priority instead of
the pause was within the noise of both (two runs: 26.3 and 23.9 s).

So nodes with under 4 threads keep the pause, and larger ones don't. `08470ed` is the variant without any pause. The final combination, classes with
the pause, was not measured by itself, and neither was a burst on 8 cores.

Such a burst brings 520 MB to each node, and by the rates of one core its verification takes about 4 CPU seconds, of the 40 to 50 that two cores have until
the end. Cheaper decoding could thus gain a tenth at most.
