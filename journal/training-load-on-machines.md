# The training load on separate machines

## Question

[The design](training-load-design.md) was chosen on `train-local`, where a node has one core and 30 MB/s. `train` has 8 times the model, cores and link, and 16 such nodes fit on no one machine.
Does each stage of a write scale with them, or does one that uses a single thread or a single connection now take 8 times as long? And why is `storm-1gb` slow, whose nodes merged locally?
The smallest cluster that answers this is the benchmark's own: 16 nodes and 8 clients' machines, with 8 cores each.
