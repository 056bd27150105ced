# Holding chained payloads

## Problem

A run's next checkpoint is 1.5 to 10 times smaller against the previous one than against the base. Such a file is useless without that payload, which is replaced,
expires, and may be retracted. So an acknowledged write could be lost by the eviction of another one, and a retracted payload could stay and spread forever.

## Design

A file already depended on its base: it was held only with it, durable only with it, and waited as a complete transfer without it. A reference is a second dependency of the
same index, hold and wait. The rest is new:

- **Rebases are decided by the state machine** (`blobs/rebases.rs`). The node's 5-second loop for purged bases became one of five causes, so the simulation now runs it too.
- **A retracted link is withheld.** It is not announced, sent or requested. A transfer whose form needs it takes the first other complete form, without the usual stall.
- **A reference is a payload of the pushing team in that pool.** Only admins download payloads. Anybody else could confirm guessed values by whether an upload decodes.

## Options

| Question | Options | Choice |
|---|---|---|
| When does a chain end? | At the end of the link's retention period; at a bound | A bound. With a period of 60 s nearly every push would cost each node a rebase, which is more than the write's whole CPU budget |
| Which file is rebased? | The first one beyond the bound; the live one | The live one, after 15 s. The first rule also rebases replaced payloads, once for every 8 pushes of a fast run. Now such a run reaches 16 links, its client starts a new chain, and no node rebases |
| Is a count enough? | A count in the header; each node's own chain | Its own chain, since nodes rebase at different times. So a node rebases at once at 17 links, and holds at most 64 |
| What does a node without the links get? | A rebase on request; the links | The links. A rebase on request would let one slow node spend its peers' CPU, and give the fleet two forms of most payloads |
| Where does a rebase get space? | A share of its own in the reserve; a loan | A loan of the next model's space, chunk by chunk. A share would idle on every disk. A merge may wait for that space until the links are deleted |

A node without space for a link [refuses the reference](chains-on-a-full-disk.md).

The size bound compares a chain with its largest file, since a node does not know the size of the rebased file before it has written it.

Four hexadecimal hashes with their sizes need up to 332 bytes, and a file name has 255. So the payload, the base and the reference of a chained file are in base64.

## What failed

All numbers are simulated.

- **A slow node stalled.** In the test, a link takes 3 push intervals, the first payload of a chain 25, and the period is 60. These are the steps served after 60, 120, 180, 240 and 300 pushes:

  | Rule of a saturated node | Served steps |
  |---|---|
  | Each link once its successor is complete | 2, 19, 102, 102, 223 |
  | The oldest missing link of every complete file | 2, 20, 20, 20, 204 |
  | The oldest missing link of one complete file of the slot | 2, 19, 88, 138, 205 |

  The first rule has nothing to publish until the whole chain has arrived, by when the peers may have evicted it. The second was my wrong guess: several chains shared the link, and their first
  payloads expired half fetched. The node still lags by 90 to 100 pushes, since it needs a whole chain where it needed one payload.
- **A late lease kept a retracted link for good.** Rebases are reviewed only after a change. A reordered `Prepare` held the link at its retraction, and its expiry caused no review. Random seeds found it.
- **The transfer of a link leaked** if its dependent was deleted within 400 ms, before the periodic pass had scheduled its check. The check is now scheduled with the fetch.
- **A rebased file got its final name before its decoding.** A start then held it unverified, and deleted the old file. Seed 722000170 with `--chains` found it. The decoding now precedes the fsync, and the read-back follows it.
- **Forms from two peers can make a cycle**, if one has A chained to B and the other B to A. A node does not select the form that closes it, and every walk over transfers is bounded.

## Cost

A chain that only retention keeps is evicted from its newest payload back, and no longer oldest first. Damage to a retracted link on every node loses its successor, since nodes don't exchange its intact chunks.
