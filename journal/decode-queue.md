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
