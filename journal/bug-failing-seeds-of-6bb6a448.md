# Failing seeds of `6bb6a448` (open)

- **Found by:** the simulation, in 700 seeds from 917002000.
- **Test:** `the_seeds_of_open_bugs_still_fail` in `testing/sim/tests/seeds.rs`. The causes are read from the traces, and no fix has been tried.

| Seed | Cause |
|---|---|
| 917002280 | `NoLostWrite`. A bit of node0's base flips at 74.36 s, and the node fetches the chunk again. A merge that had read the flip then causes a second scan, which finds the file complete. The trace has no fsync of it before three acknowledgements at 74.42 s. By the code, a repaired file is fsynced in the background. Whether the product or the oracle is wrong about a replica that is damaged during a write is undecided |
| 917002638 | `Convergence`. An unfinalized fleet's identity is its oldest records, and this one has none when it is partitioned at 7.6 s. Each side acknowledges another first write. The nodes know each other's node ids, which could prove that they are one fleet |
