# The components of the state machine

## Problem

`Core` had about 250 methods in 28 files, and its fields were open to all of them. Gossip, blobs, writes and publishing called
each other in cycles, and a test of any of them needed a whole `Core`. The split had to change no behavior.

## Options

- **Mutable references to lower components.** Not built. The write path would still mutate blobs, transfers and links, and
  the cycles (a held blob advances a lease, which releases a blob) would need callbacks.
- **One queue of internal messages, drained after each event.** Not built. It is breadth-first, so effects and random draws
  change their order, and no trace could show that nothing else changed. It also moves each output twice.
- **Return values, routed depth-first (chosen).** A component gets a `Context` (time, randomness, effects) and read-only
  views, and returns an enum. Where it used to call out in the middle of a function, it now has two methods, and the router
  calls the other component between them. Outputs are values or empty vectors in the common case.

Three dependencies point upward, and are arguments: `must_defer` (publish, for records), `BlobUsers` (write, transfer and
publish, for the collector) and the intended replicas of an offer (write, for transfer). Keeping a link open was a mutation of
the links from five modules. It is now a request in the `Context`, applied before the overlay closes links.

The views are macros, because a method that builds one borrows all of `Core`.

The reasons beside the tuning constants that had none were derived from the code and the other journal entries. No value was
changed or measured again.

## Result

For seeds 0 to 299, `mergemesh-sim replay SEED --trace | sha256sum` is the same on 8c541fd (before) and 6e47baf (after). The
300 hashes are distinct. A trace has every event and effect with its time; that of seed 3 has about 100,000 lines.
The crate then had 71 unit tests, each of one component except two of the catch-up.

Speed, on an idle 32-core machine, in three alternating runs of b88db84 (before the split of the node and of `Core`) and 6e47baf:

| | Before | After |
|---|---|---|
| Push to 32 local nodes, 10 MB, p50 (s) | 0.240, 0.190, 0.147 | 0.226, 0.152, 0.137 |
| The same, slowest of about 20 (s) | 0.767, 0.358, 0.403 | 0.526, 0.398, 0.292 |
| Retraction, p50 (s) | 0.068, 0.070, 0.060 | 0.067, 0.067, 0.065 |
| The same, slowest (s) | 0.409, 0.139, 0.111 | 0.120, 0.162, 0.177 |
| Small writes a second | 4,542, 4,624, 5,355 | 4,558, 4,598, 5,104 |

Every median is inside the range of the runs before. CPU time per small write was 2 to 4% higher in each pair.
