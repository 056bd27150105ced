# The tail of the training load on separate machines

## Question

On the machines of `train`, `3e43869e` served a write after 5.8 s at p50 and 37 s at p99 in an independent model-run measurement, where the links need 0.5 and 1.5 s.
`train-local` hides that tail, since its nodes are equal, its disks never fill and its links are too slow to show a serial stage.
Which stages make the slowest writes slow on real machines, and do the changes for slow members halve p99 against `3e43869e` on the same machines?
The smallest cluster that answers this is the benchmark's own: 16 nodes and 8 clients' machines, with 8 cores each.

## Second question

The customer has 600 two-core machines, where cells lie inside regions and a payload passes several relays. No one machine holds more than 16 such nodes.
Where does the time go at that size, and is the final model equal to the reference fold there? Only the full size answers that.
