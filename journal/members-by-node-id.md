# A member is a node id, and leaves by a record

## Problem

The directory had one entry for each address, and forgot a member after 7 days. Model-run tests showed `--wait fleet` succeeding while a cut-off node served a
retracted delta: once because two nodes advertised one address, and once because a clock stepped. Three earlier bugs had the first cause too, and their
fix listed a displaced member at an address that it had never had. One dead machine failed every wait for 7 days, and a crashed node that returned at another address stayed listed as down.

## The key

| Option | Result |
|---|---|
| One entry for each node id | Rejected: copies of a directory would displace each other, and one would [hide the other](bugs/clone-hides-lagging-node.md) |
| A record for each join | Rejected: the previous release cannot store it, and a join would need 3 replicas |
| Entries by node id and address, none of which displaces another (chosen) | Majorities count node ids, and waits cover every entry |

The overlay still has one target for each address, in a table that is derived from the entries. Its ring keys stay address hashes, since wire 5 sends them.

## Moves and replacements

To a peer, a node that has crashed and moved looks like a copy whose original is cut off. So the new process states whom it supersedes, once, and one that still runs refutes that.

- **A move.** The file `members` has the directory's addresses, with the kernel's boot id and the device, inode and creation time of the locked directory. If those match, the lock proves that the earlier
  process has ended. Treating every down entry of an answering node id as moved was simpler, but hides a cut-off original.
- **A replacement.** A node with an empty disk supersedes the members at its address, but only after a dial to it has arrived, its own if necessary. A copied `--advertise` therefore replaces nobody.

`Member` has no room for the flag, so wire 6 has a message kind for superseded entries, and the file has a trailer. They are kept, or an old disk would bring the process back. That costs one entry for each move.

At first every superseded entry counted as stopped, and a move was recognized by the inode of `node-id`. Waits then missed a predecessor behind a partition (`disk_snapshot_hides_isolated_node`,
`new_node_at_address_hides_isolated_node`). Now waits cover it until its end is proved or it is removed:

| Evidence | Proof? |
|---|---|
| Its announcement | Yes, for that incarnation only |
| The same lock since the same boot | Yes, unless the machine's memory was cloned too |
| The same inode and creation time | No: a block-level snapshot has them |
| A reset or refused connection | No: a firewall's reject rule and a proxy without a backend send the same packets |
| Another node id at its address | No: an address can be forwarded while the process serves clients at another one |

So a crash needs `fleet remove` if a new disk follows it, or a new address on another boot. A snapshot that also takes its original's address looks like a reboot, and still hides it.
A replaced member still leaves the majorities. Counting it would stop the cold start of a fleet whose disks were replaced one by one, which `d9e2014f` allows.

## Nodes that stop together

A system test stopped all nodes at once and replaced one disk, and waits then never ended. Peers had saved their members before the announcement arrived, and a start discarded every saved
announcement, since the node may have seen that member start and then crashed. Now a node stays for 0.3 s after its own announcement, or up to 2 s for a peer that it knows to be stopping,
and saves its members as its last action. A start trusts only that save: once, and not in a copy of the directory. It then knows what a node that was cut off meanwhile would know.

Trusting a saved announcement only once its member is replaced was rejected: a replacement raises the incarnation, which hides a restart in between.
The last node of a staggered stop has no peer left to tell, so it still needs a removal if its disk is then replaced.

## Removal

`MemberRemoved` covers a node's incarnations up to one value. A node that runs outranks it as it refutes a mark, so it needs no write to rejoin, and no clock. A removal for good was
rejected: the admin cannot tell a dead node from one that is cut off, and that node may have the only copy of a write.

A cold start counts the incarnations that its disk lists, less the removed ones. Counting the current ones would let 60 restarted nodes outvote the 40 that have the later writes.
Removed nodes that reach no disk with the record cannot know of it, and start as any stale majority does.

The entry of a removed member stays, at about 70 bytes. An expiry was considered and not built. Its address is the only way by which two sides that have removed each other meet again, and its id shows that a peer
was once a member. A step of the clock would end both, and leave a cut-off node serving. The removal's record would stay in memory anyway.

## Wire 5

Roots and buckets on its links cover its own view: the highest entry of each address, without those that it has expired. Comparing the whole directory would repeat a repair every 20 s on each link.
Its nodes cannot announce a replacement, so the receiver infers one from an unknown node id at a known address. I first expected that to give equal directories. 2 of 700 seeds showed that a node
with only such links can still await a replaced member. That fails a wait and hides no node, so the oracle demands equal members only of a finalized fleet.

## Two causes of failing seeds

- A node's report that it remembers members outlived its process, since the set only grows. A later process without members now adds a withdrawal for its incarnation. An expiry needs ages, which the message has no room for.
- A node whose neighbors were all clones dialed others for a quorum, closed those links as unneeded, and dialed again. It now keeps the links that its quorum needs, and dials only node ids that it lacks.

## Dials

- A seed name that once led to the node itself was never dialed again, and the resolver puts that address first. Each link now starts at an address that its nonce selects, so its two connections still reach one node.
