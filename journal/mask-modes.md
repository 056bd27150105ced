# Mask modes

## Problem

Randomized drop is seeded from the set digest, so every write changes every mask. `redraw` must then read the whole set.
`rotate` lets the digest choose among J masks for each element, and keeps J accumulators.

## Cost

Milliseconds for one addition of 10 MB to `dare_linear` at density 0.2 (J = 5), on one thread of the machine in
[the merge benchmarks](earlier-benchmarks.md#merge-benchmarks), from the page cache:

| Live | `redraw` | `rotate` |
|---|---|---|
| 12 | 56 | 28 |
| 24 | 87 | 29 |
| 79 and 81 | 317 | 33 |
| 400 | 1,275 | 27 |

`redraw` reads 3.2 GB/s. After the last write a running merge and one more must end, so it stops keeping the 60 s promise
at 96 GB of live deltas in the page cache, and at 6 GB on a 200 MB/s disk.

The switch of `auto` at 16 J was a wrong guess about where the two cost the same: there `redraw` is ten times slower, and
`rotate` already wins at 12 live. The switch is part of the spec's bytes, so it stays; [spec 2](merge-spec-2.md) makes `rotate` the default. What `redraw` buys below it is
independence between versions, and no accumulators. The engine keeps updating `rotate`'s accumulators while a set dips
below the switch, down to 8 J, since building them for 81 deltas takes most of a second. For the same reason the
first build is spread over eight versions. [merge-engine.md](merge-engine.md) has later figures for both modes.

## Statistics

`crates/merge/tests/merge/masks.rs` observes masks through the merge, with 131,072 elements and a bound of 5 standard
deviations. Both modes have the right density, are independent across contributions and at lags from 1 to 65,536, and
give the mean and variance of independent Bernoulli drops. A new digest draws new masks in both. They are independent in
`redraw`, and in `rotate` where density * J is an integer; at density 0.3 `rotate` keeps an element in both of two
versions with probability 0.10 instead of 0.09.
