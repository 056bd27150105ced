# Rounds: folding a version into a base

## Problem

Under `average`, training from a merge in one pool did not accumulate: the loss went 3.434, 3.437, 3.439, 3.439, where federated averaging reached 3.373.
Making a version the next base took a download and an upload, and lost the link between a retraction and the pools that contain the contribution.

## Decisions

**A fold is a fork with another base and no contributions.** It reuses the fork's write, guard and retries, so the merge spec and the slots are unchanged.
The base is the model without the digest in its header, which is the canonical form that an upload of the model would have.

**Ancestry is declared in a record.** The alternative was to key it by the base's hash, which would cover plain forks without a record. It would also flag an
unrelated pool whose base happens to equal a fold, such as a public checkpoint that was pushed as a delta. So a plain fork of a pool with ancestors writes a record too.
Only a fork's uploaded base is matched by its hash, since it would otherwise clear the alarm.

**The record lists payload hashes and revisions, not ids.** A retraction names those, and may arrive before its add. Each origin keeps its retracted subset, updated by
either record, because old contributions are on the disk and every download asks for that subset.

**Retractions in a base are added to a response last.** Inside the node, a retracted contribution makes a version gone, which must not happen to a pool's every version.

**The offer names the version.** Nodes start to fetch at the offer, before any record, so the first idea, finding the version by the ancestry record, comes too late for them.
Hashing every served model of the offered size would cost a pass for each round's pool. The offer's team id, which only selects a queue, carries the digest's prefix instead.
A node checks its copy against the offered hash, so a wrong hint costs one pass. A replica whose `Prepare` overtakes the offer fetches the base.

**The client sends the name's deletion count, not a generation.** A generation belongs to a recipe, which includes the base's hash, so reading it would hash the model twice.

## Not done

The simulation's workload has no fold. The order of records is tested in `crates/crdt/src/ancestry.rs`, and the rest with real nodes in `python/tests/test_rounds.py`. Nothing was timed.

## A fold of a fork

An independent model-run test carried a round onto a repaired base, folded that fork, deleted it, and retracted a contribution in the pool that it was pushed to. Nothing reported the new round,
since only the fold's direct source counted. Now the pools from which forks copied into that source count too. The fork itself keeps the contribution, as any fork does.
A team that retracts in the original pool only to tidy it up therefore flags the fork's folds. I chose that over a silent harmful delta in a base.

## Unmarked and repeated checkpoints

The same test got four wrong models. Three were state dicts or unmarked directories of an earlier base, which the statistical check only catches one round late, and never after `--base`.
A pool with another base than an ancestor's now refuses every checkpoint that has no mark and no `--parent`. The fourth repeated a folded checkpoint with `--parent`, which counted it twice;
the first test of late checkpoints had asserted that. The planner now refuses a payload that the base contains. A run's later checkpoint, pushed as late after an earlier one was folded, repeated that training until [runs were compared](folded-runs.md).
