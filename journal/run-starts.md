# The start of a resumed run

## Problem

A `Trainer` restores a checkpoint's weights and state, but not its config. A restarted job has pulled again, so its mark, its `parent=` and even its pool's name can belong to the next round.
The callback recorded the start by pool name, and only for some runs. Three scripts got a wrong model from that, with an acknowledged push.

## Choice

Every run stores its slot, the hash of its pool's base and its set digest in the `Trainer`'s state. The digest says what to subtract. The base hash says where that is right: LoRA factors
subtract nothing, and a pool that was created from a pulled model has no record of the digest.

| Option | Verdict |
|---|---|
| Record only the digest, and let `push` decide | Factors with an unknown parent are accepted, since a version's manifest expires |
| Accept every pool that descends from the first, as a late push | The usual job was folded, and would train to its end before `train()` raises the conflict. Under a new slot's name, nothing would refuse it |
| Bind the run to the pool's address | Refuses a fork, or a pool that was created again with the same base, for which the delta is right |
| **Refuse another base at the start, unless `parent=` repeats the recorded digest in the same slot** | Chosen. A job that passes the digest of each pull never meets that by accident |
| Declare a recorded mark as the parent | A run whose weights were not confirmed would skip the checks that refused its first part. It gets its mark back instead, and is pushed without a parent again |
| Let `"base"` replace a missing record | It is a name: a script with `parent="base"` passes it in every round |

## Limits

A record of 3e43869e has no base hash. It can only contradict a declared digest, by its own digest or its pool's name. So such a checkpoint is accepted with a wrong digest
if the next round has taken the name, and the run had started from the base or had only factors.

A run that starts while no node answers takes the base that its first push finds.

## Weights that are restored under a fresh mark

A job can pull the next round, and then restore its folded weights or factors itself. For weights, `push` [regresses on the fold without the slot's folded payload](bugs/restored-weights-cancel-previous-round.md).
On a small Llama, that refused none of 72 pushes of two teams in three ordinary rounds, of which 48 went to a folded slot: `average` and `task_arithmetic`, 4 to 100 steps, similar and conflicting data. No real model was measured.

A directory or a channel as `--parent` adds nothing to the mark, so it gets the same check. Factors are regressed on the slot's folded payload, and refused unless that excludes a continuation.
That was first rejected, since a new adapter with the same seed and data [can equal a continued one](lineage.md#open-a-saved-lora-adapter-of-a-hub-loaded-run). But the error is a refusal that `parent` lifts, and
other seeds give nearly orthogonal products. The callback is exempt, since a `Trainer` has a default seed. On distilgpt2, with 2 or 16 steps at two learning rates, it refused 7 of 7 continued adapters,
1 of 7 new ones with the same seed, and 0 of 7 with another. The other options were rejected by reasoning:

| Option | Why not |
|---|---|
| Require a declared parent for a folded slot's first push in a round | Refuses the ordinary loop, which pulls, trains and pushes to one slot in every round |
| Let the callback refuse weights that differ from the base that their mark names | Refuses a run that continues from its own checkpoint of this round. It is done only if `parent=` is a directory or a channel, which the callback would turn into a declaration |
| Lower the slope at which a delta reverts the fold | For an average of two independent runs of equal norm, the restored run's slope is 0 |
| Ask a `PeftModel` whether its factors were loaded | PEFT 0.22 leaves a private attribute on a loaded config, but `load_state_dict` and a resumed `Trainer` leave none |

### Adapters from an earlier checkpoint

A continuation of an earlier checkpoint of the folded run has a low slope on the folded delta, so a correlation of 0.5 refuses it too. The limit was chosen from these runs: distilgpt2, rank 8, a folded run of 12 steps,
and one run for each cell. The statistics are those of the whole deltas, computed outside the node.

| Adapter in round 2 | Slope and correlation at 2e-4 | At 1e-3 |
|---|---|---|
| Restored from step 3, and 2 more steps | 0.38, 0.74 | 0.27, 0.63 |
| From step 3, and 12 more | 0.76, 0.66 | 0.64, 0.58 |
| From step 6, and 2 more | 0.64, 0.89 | 0.50, 0.82 |
| From step 6, and 12 more | 1.04, 0.77 | 0.91, 0.66 |
| New, with the same seed and batches | 0.99, 1.00 | 0.71, 0.84 |
| New, with the same seed and other batches of the text | 0.44, 0.46 | 0.33, 0.38 |
| New, with the same seed and another text | 0.22, 0.21 | 0.15, 0.14 |
| New, with another seed | 0.02, 0.03 | 0.13, 0.16 |

A new adapter with the same seed and batches resembles the folded one at least as much as the restored ones, so no limit separates them.

### Missing evidence

Once the previous round is purged, a node has the new base B and the checkpoint C. For any C, some earlier base and contributions make it a restored one, and others make it a new one, so no test exists.
The push is refused, and `--parent base` settles it. A deleted round is retained for 7 days, so the guide's loop does not meet this.

| Option | Verdict |
|---|---|
| Require the evidence of every round | Refuses every push once the first round is gone |
| **Require the previous base and the team's last folded payload** | Chosen. A job restores its latest checkpoint. For weights, a slot with a run from this base is exempt, so the end of a retention stops no running job |
| Replicate a sample of each folded payload with the fold | Not tried. It needs a record kind, and a purge would keep a part of its data |
