# The simulated operator did not start a fleet that had lost most of its known nodes

- **Found by:** The simulation, seeds 150001034 and 150009343 on `a0200b5`, 155001059 on `1abc1c0`, and 154001574 on `eec81dd`.
- **Symptom:** `Convergence` failed with `NoMajority` or `NewInStoppedFleet`.
- **Cause:** The simulation. Half or more of the node ids in the only remaining directory were destroyed or overwritten by clones, so the nodes rightly waited for `--whole-fleet-start`. The operator counted all hosts instead, including those that the directory did not list.
- **Fix:** It also declares a start if no remaining directory has a majority of remaining node ids.
- **Test:** `the_operator_counts_the_node_ids_that_a_disk_lists`.
- **Cost:** None in the product.
