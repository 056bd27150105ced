# Failing seeds (open)

- **Found by:** the simulation, in 700 seeds from 917002000.
- **Test:** `the_seeds_of_open_bugs_still_fail` in `testing/sim/tests/seeds.rs`. The causes are read from the traces, and no fix has been tried.

| Seed | Cause |
|---|---|
| 917002638 | `Convergence`. An unfinalized fleet's identity is its oldest records, and this one has none when it is partitioned at 7.6 s. Each side acknowledges another first write. The nodes know each other's node ids, which could prove that they are one fleet |

On `820e9172`, more failed among 5,000 seeds from 510000000, and 4,000 from 520000000 with `--sharing`. Either the product or the oracle may be wrong.

| Seed | What is known |
|---|---|
| 510001498, 510003388 | `PreviousRelease`. A first write carries `Identified` and `Finalized` in an upgrade scenario. Inferred: the simulated disk has no file `upgraded`, so a restart forgets the previous release |
| 510003902, 510004388 | `Convergence`, `NoMajority` with 3 of 6 and 5 of 10 members. Not diagnosed |
| 510003675 | `Availability`. A finalization with many removals finds only 1 available node. Not diagnosed |
