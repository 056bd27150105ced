# Comparing a run's start on all ranks

## Problem

`PushCallback` declares a parent if the model's weights equal it, which overrides the mark and the node's detection. It compared only the pretrained model inside a wrapper,
only the tensors that it could read, and only rank 0's shards.

## Choice

A comparison gives each rank one of three results: none, partial or equal. Only "equal" on every rank confirms a version. A rank that matches another version better than the parent refuses the run.
Each rank sends its mark and a checksum of each shard to rank 0, which compares them with the files and broadcasts the mark or the error.

| Option | Verdict |
|---|---|
| Every rank finds the parent by itself | Each machine would need the binary, a token and a copy of the base, and a channel can move between their requests |
| Gather each whole tensor on rank 0 | It would also cover fused experts, but transfers the model once for each candidate version, and each sharding library has its own call |
| Use collectives only for a model with sharded tensors | Under DDP, the other ranks would wait in their first step if the program catches rank 0's refusal |
| **Gather checksums once, and broadcast the outcome** | Chosen. Two collectives, whatever rank 0 decides. The callback must be on every rank |
| Count a partial comparison as equal if the model has no mark | A model from the Hub protocol has none |

## Limits

Sharded tensors that the loader fuses, and the shards of ZeRO-3 and the first FSDP, make a comparison partial. Such a run needs a mark or a declared parent, or passes the node's detection.
The tests use FSDP2 and DDP with gloo on the CPU; NCCL was not run.
