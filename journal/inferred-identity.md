# Founders, unions and copies are stored, not inferred

Nine bugs of release 3e43869e took a fleet or a member from weak evidence: an earlier catch-up, the lowest node ids, an alarm or an address. The options below were compared on paper.

## Which sides are one fleet

| Option | Result |
|---|---|
| More than 3 of the lowest ids | Any fixed count fails once each side has gained as many nodes with lower ids |
| Admit a peer that is in the directory | An empty node can meet one fleet's founders and then adopt another fleet. The two would unite without an admin, which cannot be undone |
| A new fact with the founding members | It needs a new hello, and does not work with the previous release |
| An `Identified` fact for every founding member (chosen) | No format changes. A fleet founded by 1,000 nodes has 1,000 ids, so a hello has only the 3 lowest, and a reply has all only if it found no shared id |

A node that met a side while both were empty, and then adopted an existing fleet, founds nothing. If that side takes a write, it is a second fleet, with an alarm.

## What a wait covers after a union

| Option | Result |
|---|---|
| Each node adds the peers that it has refused when the union's record arrives | A restart in between forgets them |
| A fact that the union is pending, and one that it has linked | It needs a second write, and a new way to give up |
| A fact for each refused peer, which makes it a member (chosen) | Waits, `status --fleet` and `fleet remove` need no change. One such member is enough, since its answer counts only once the waiter knows all of its members |

The command refuses a fleet whose reachable nodes are a stopped minority. It checks that once: if the fleet stops between the union and its first link, such a minority still follows the other side's catch-up.

## What a copied directory may join

| Option | Result |
|---|---|
| Every copy at a new address needs a flag | A disk that is moved with `rsync` would need an action |
| The copy forgets its members | It would start without a majority, and serve its old state |
| It starts only with a seed of its fleet, or a flag (chosen) | As for an empty node, the seeds say which fleet the operator means |
