# Patches for readers

## Problem

A reader downloaded the whole model for each version, although 6 to 38% of the elements change, mostly by one unit in the last place.
[The last section](#the-result) has the result's figures.

## The codec

Shared merges use the same format, so every node may decode a whole model for each version. The goals were 3 GB/s of model on one core for
decoding, 1.5 GB/s for encoding, and 1.3 times the entropy of the residual given the old exponent.

The checkpoint codec has a Huffman symbol for every two elements, so it needs at least half a bit for each, changed or not. A patch has a bitmap
with a symbol for every eight, and passes only the changed elements to that codec. Sizes for 40 generated contributions to a 35 MB model, of which one is replaced:

| Strategy, replaced input | Changed | Entropy, bits | Patch over entropy |
|---|---|---|---|
| `ties`, adapter / checkpoint | 11% / 13% | 0.97 / 1.05 | 1.05 / 1.06 |
| `average` | 16% / 11% | 0.83 / 0.57 | 1.11 / 1.32 |
| `task_arithmetic` | 38% / 30% | 1.80 / 1.30 | 0.99 / 1.22 |
| `dare_linear` | 38% / 36% | 1.96 / 1.89 | 1.07 / 1.09 |

One case misses the goal. When a tiny update affects every weight, the exponent predicts which elements change, and the bitmap ignores
it: 0.51 bits instead of 0.37. Two bitmaps, divided by exponent, would recover a part. That was not built, since it needs `pext` and `pdep` for every
64 elements, which ARM lacks, and those patches are the smallest anyway. A ratio below 1 is possible because the entropy is that of the whole model, and each
chunk has its own tables.

The first version listed the indexes of the changed elements, and gathered and scattered them one by one. Gathering was the largest item of its profile. The
vector operations `compress` and `expand` replaced that, and take the same time at any density. They also removed the index lists. The two were
not compared on an idle machine.

Without AVX-512, the SIMD library's `compress` is a call that passes its vectors through the stack, and decoding stayed near 2 GB/s. The first guess was cache misses,
but timing only chunks that had just been read left decoding unchanged. Byte shuffles from a table fixed it. These are medians of 3 runs of
`crates/codec/examples/time_patches.rs` for the replaced checkpoint, on one core of an AMD EPYC without AVX-512, in GB/s of model:

| Strategy | The library's operations: encode / decode | Shuffles: encode / decode | Slowest run with shuffles |
|---|---|---|---|
| `ties` | 0.91 / 1.38, and 1.35 / 2.04 in an earlier comparison | 2.21 / 3.36 | 1.47 / 2.23 |
| `average` | 1.43 / 2.09 | 2.50 / 3.68 | 1.81 / 2.61 |
| `task_arithmetic` | 1.26 / 1.80 | 1.94 / 2.73 | 1.31 / 1.86 |
| `dare_linear` | 1.14 / 1.76 | 1.79 / 2.88 | 1.73 / 2.76 |

Decoding misses its goal by up to a tenth where 30% of the elements change.

The decoder works in place and takes no layout, so a reader parses no header, and applies a chain while a chunk is in its cache. A fuzz target
ran 680,549 executions in 300 s without a finding, with allocations limited to 16 MB.

## What a node encodes

| Option | Outcome |
|---|---|
| A patch at each publication | Every node of the fleet would encode every version, also without a reader |
| On request, from the reader's model to the requested one | The smallest patch, but the node must keep or derive every model that a reader has, and followers at different versions each cost an encoding |
| Against the base, beyond a chain | Most readers don't have the base, and fetching it costs more than the download that it saves |
| One patch from the last pulled version to the next pulled one | Chosen. It costs one kept model and one encoding for each pulled version. A sole reader gets one direct patch, however many versions it skipped |

Its weakness is a rare reader on a node that also has followers: its chain grows with every version, and at 7% for each it is
deleted after about 11. That reader downloads the whole model.

A response streams while the patch is encoded, so its size is not known in advance. The request is an RFC 3229 delta request instead of a new
route: it takes one round trip, and an older node or a missing reference simply gives the whole model.

## A reader's time

On separate machines, pulling the next 1 GB version took 3.5 s, where writing and fsyncing the file took 1.1 s. The first guesses were the node's encoding
and stages that run one after another. Both were wrong. A trace of one pull on an eight-core virtual machine, of 2.1 s in all:

| Stage | Seconds |
|---|---|
| The start, and two small requests | 0.01 |
| Hashing the old file, on all cores | 0.10 |
| Transfer, reading, decoding, hashing and writing, which overlap. The node encodes its 53 MB in the first 0.24 s | 1.84 |
| `fdatasync` | 0.002 |
| The rename, which frees the old file | 0.13 |

The long stage took as long as a plain buffered write of the same size, 0.8 to 3.8 s, while the disk took 0.3 s with `O_DIRECT`. These guests return free pages to their host
after 2 s, so the first use of a page faults into the hypervisor. The 1.1 s of the comparison had been lucky: that write reused the pages which the pull's rename had just freed.

| Option | Outcome |
|---|---|
| Drop the old file's cached pages as they are patched, so that the new file reuses them | Chosen. It also halves the page cache that an update needs. Mapped pages stay, so a server that has the old model mapped loses nothing, and its reader gains nothing |
| `O_DIRECT` | Not built. The new model would not be cached, so its loader and the next pull would pay for the pages and read the disk |
| Patch the file in place | Not built. A kill would leave a mixed version, and a process that has the model open would see it change |
| Store the output's hash, to skip hashing it | Not built. It saves 0.1 s, and an edited file could then count as unchanged |

The old and the new command pulled in turn from one node, with 20 adapters, and patches of 53 MB. These are medians and ranges in seconds:

| Machine | Before | After | A synced write |
|---|---|---|---|
| Eight-core guests, node and reader apart, 6 pulls each | 2.85 (2.03 to 5.32) | 0.94 (0.58 to 1.26) | 2.6 (1.15 to 4.28) |
| One 32-core machine, `scripts/benchmark_readers.py`'s pull without a link limit, 3 runs each | 0.64 (0.56 to 0.72) | 0.58 (0.50 to 0.62) | 0.42 |
| The same through Python | 0.66 (0.59 to 1.08) | 0.70 (0.67 to 1.08) | 0.42 |

The second machine keeps its memory, and shows no difference beyond noise. A reader whose old file is no longer cached was not measured. The harness now compares a pull with
the faster of two synced writes, since a single one would have become slower with this change.

## Following

A follower subscribes again after each update, instead of draining one stream. The first event is the served version, so superseded
ones are skipped without a queue. It asks for `latest`, and not for the event's digest, which the node might have to derive by then.
A lagging node could then bring back a retracted contribution after a failover, so the follower passes one that was retracted from
its output as `excludes`. That covers the last retraction only.

## The result

A 1,007 MB BF16 model in which about a tenth of the elements change. Three nodes and the reader share one 32-core AMD EPYC, and the pulls and
the promotion share a link of 2 Gbit/s. Each figure is the median and the range of 3 runs. Writing and fsyncing the file takes 0.41 s.

| | With patches | Whole models (release e6447fa) |
|---|---|---|
| Bytes of the next version, over HTTP | 50.2 MB | 1,006.6 MB |
| `mergemesh pull` | 0.78 s (0.69 to 0.80) | 4.23 s (4.21 to 4.23) |
| Python's `pull` | 0.79 s (0.71 to 0.92) | 4.28 s (4.27 to 4.30) |
| `promote` of the served version | 0.74 s (0.72 to 0.75), 662 bytes between nodes | 9.10 s (9.07 to 9.11), 2,017 MB |
| A push until the fleet serves it, without readers | 1.37 s (1.33 to 1.37) | 1.53 s (1.42 to 5.72) |
| The same while 100 HTTP readers update, without the link's limit | 1.53 s (1.49 to 1.60) | 2.31 s (2.30 to 4.58) |
| Until those readers have finished too | 2.10 s (2.08 to 2.18) | 10.4 s (10.3 to 10.7) |

```sh
unshare -n sh -c 'ip link set lo up; scripts/benchmark_readers.py --link-mbit 2000'
```

A patch's size depends on the strategy. This is the share of the model when one of 40 generated contributions is replaced:

| Strategy | An adapter | A checkpoint |
|---|---|---|
| `ties` at density 0.2 | 6.4% | 6.9% |
| `average` | 5.8% | 4.7% |
| `task_arithmetic` at lambda 0.1 | 11.1% | 9.9% |
| `dare_linear` at density 0.5 | 13.0% | 12.8% |

One core with AVX2 encodes 1.8 to 2.5 GB of model a second, and decodes 2.7 to 3.7, as measured by
`cargo run --release --example time_patches -- OLD.safetensors NEW.safetensors`.
