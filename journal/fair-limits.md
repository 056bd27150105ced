# Sharing a node among teams

## Problem

Every limit was one semaphore. One team with 500 uploads at 20 KiB/s held all 128 write permits of three nodes: another
team's retraction and the admin's revocation of that team both failed after 30 s of retries. Its event streams took the
permits of `--wait`, its downloads those of everybody's downloads, and its connections filled the accept limit.

## Options

Only the last was built. The figures of the others are arithmetic, for 128 permits and 40 teams.

| Design | Why not, or why |
|---|---|
| A fixed share for each team | 3 permits. The small-writes benchmark alone needs 64, and nodes don't know the list of teams |
| A fixed cap of 3/4 for each team | Two busy teams take everything, and the second never gets more than the rest |
| Abort the largest holder's request for a newcomer | Exactly fair at once, but it discards gigabytes of a valid upload, and a write cannot be cancelled between its phases |
| Queue instead of refusing | The wait is as long as somebody's slow upload, and the client cannot fail over |
| Dynamic thresholds, as for a switch's shared buffer: a team may hold 4 times what is free | No list of teams and no abort. In the unit test, three busy teams go from 128, 25 and 5 permits to between 47 and 52 each |

Thresholds alone are exhausted by four teams that never finish, so a reserve admits only first requests: 24 more teams, and
then 8 admins or removals. The totals grew by half so that one team alone keeps the released numbers, and no client that
worked gets `overloaded` on an otherwise idle node. Removals and waits have their own limits, because they must not depend
on how long uploads and subscriptions last.

A connection has no team before its first request, and a refused upload lingers for 60 s, so no admission rule could protect
the accept limit. Requests are limited to 7/8 of the connections instead, and a new connection evicts an idle one. The 429
for a connection past the limit is gone.

Incomplete uploads also hold disk space, which they allocate at their start. The same threshold applies to it, against the
file system's free space.

Fleet-wide queries carry an account id, because one team that asks at five nodes used up every node's relay rate. The first
version reserved tokens for accounts whose own bucket was full. With two busy accounts a third got 7 of its 10 queries: the
total bucket refused the busy ones, their own buckets refilled, and they took the reserve. An account now counts as idle only
some intervals later, and the third gets 10 of 10.

## Result

The same 500 uploads and 500 downloads: the retraction takes 0.02 s and the revocation 0.07 s. Node memory during the load
was 186 MB before and 194 MB after.

## The buffers of uploads

120 concurrent pushes of 12 MB aborted a node with a limit of 512 MiB, since only their count was limited. Each upload now reserves its buffers from a budget.

| Option | Peak data size | Result of 3 rounds of 120 pushes over 500 Mbit/s, one run each |
|---|---|---|
| No budget (`d9e2014f`) | 511 MiB | The node aborted in the first round |
| Refuse at once | 168 MiB | 68 pushes ended with `overloaded`. Inferred: the node discards each refused body, which occupies the link |
| Wait up to 10 s without reading the body (chosen) | 184 MiB | All succeeded |
