# Slow members of a cell

## Problem

Time to fleet is that of the slowest node. On separate machines, a few members lose 40 to 80% of their CPU time for 20 to 60 s, and such a member took 20 to 56 s for one version.
It should need only its payloads, one patch and a hash.

## Following the cuts in order

The cell has computed the set after each cut, and its owners keep those stripes for 30 s. A member numbers the cuts as it hears them, and merges those before its first missing payload.
That needs no new message. Later writes get a set of their own after one pause, since promise 25 allows no longer wait for another payload.
