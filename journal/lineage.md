# Detecting a checkpoint that was trained from a merge

## Problem

Such a checkpoint's delta repeats every contribution of the merge, and keeps them after their retraction. It should be refused, but a run's
next checkpoint never.

## Experiment

Two layers of distilgpt2 with 2,048 tokens and a BF16 base were trained with AdamW on four texts, for 8 steps unless stated. The truncation gives all
runs a large common update, which is the hard case. The settings were F32 master weights at learning rates of 2e-5, 1e-4 and 5e-4, and
pure BF16 at 1e-4, each with stochastic and nearest rounding of an average of up to three runs. The samples had about 18,000 values.

| Statistic | From the base, or from the run's own checkpoint | From the merge |
|---|---|---|
| Elements that equal the merge, divided by those that equal the base or the own checkpoint | 0.4 to 3.2 | 0.3 to 3.1 |
| The same, where one step of BF16 exceeds the updates' deviation | 0 to 2.6 | 1.4 to 34; no such element in pure BF16 |
| Slope on the merged delta, given the team's own deltas | 0.11 to 1.75 | 1.05 to 1.51 |
| Slope on the merged delta, given every contribution; master weights | -0.19 to 0.13 | 0.84 to 1.17 |
| The same in pure BF16 | -0.73 to 0.04 | 0.39 to 1.11, at 1 to 4 standard errors |

The first guess was to count elements that are exactly at their starting value. It fails: similar runs move the same elements by the same one
step. The plain slope fails too. With many similar runs the merge is their common update, and any new run has a slope near 1; a run of
28 steps on the same text reached 1.75.

## First choice

[Excluding a parent](#excluding-a-parent) has replaced this for checkpoints. A delta is still refused by the noise.

Regress on the merged delta and on all its contributions together. What remains of the merge is the noise of its rounding, trimming or
dropping, which no other run has. Where that slope's standard error is at most 0.15, it decides.

Otherwise, as for an F32 average or a single contribution, the plain slope must exceed 0.97, and by 0.6 the slope that the contributions
have on each other, with a correlation of 0.45. That refuses a first checkpoint with 3.5 times the steps on another team's text (slope 1.17
to 1.54, correlation 0.49 to 0.53), which these samples cannot tell from a continuation. The next checkpoints' slopes reached 1.01, and their correlations 0.39.

With an F32 base and training in BF16, every delta has the base's rounding errors, which can exceed the training and make all runs look like
copies. They are excluded like the team's own deltas, and a version is compared after rounding to the checkpoint's type.

## Which versions are compared

A node cannot sample an old version without merging it again. A sample of every published version would cost 256 KiB and some reads for each
of 3,000 a day, on the critical path. A record that `pull` keeps on the client would miss `from_pretrained` and other machines. So a node
samples what is downloaded from it, in the background and in at most 16 MiB. The search overlaps with the upload, whose last bytes wait for it.

## The next checkpoint after a retraction

A run's next checkpoint resembles every version with its previous one, so the search first excludes the team's own payloads. After a retraction the node had deleted that payload,
and took the run's own update for the merge's noise.

| Option | Result |
|---|---|
| Accept the checkpoint if an own payload is missing | Rejected by reasoning. It accepts a true continuation of that version, and so restores the retraction |
| Use only the plain slope then | Rejected by reasoning. That misses continuations which only the noise shows |
| Keep the sample of each search as the team's own | The earlier push may have used another node, and a refused continuation would excuse its own retry |
| Sample a payload before its deletion | It costs nothing without retractions, but puts reads before a deletion, whose chain of references goes at once too |
| Sample only the downloading team's payloads | Every team's downloads are candidates, and a server's are the most frequent |
| **Sample a downloaded version's payloads** | Chosen. The statistic gets the same values as before the retraction, so no detection changes |

A node reads each payload once, after the model and one at a time, and later searches reuse the sample. That is one short range of each of at most 256 tensors, and at most 32 MiB of memory. It was not timed.
A payload that is deleted before its sample still gives the false refusal, as when a channel's version is first downloaded after the retraction.

## Check on nodes

Three teams trained three layers of distilgpt2 for 8 steps, under `average` and `ties`: in pure BF16 from a BF16 base and from an F32 base, and in F32.
All 18 first checkpoints, 6 of a fourth team on another team's text and 6 next checkpoints were accepted. Of 6 continuations from the merge, 5
were refused; that of the F32 average was not detected.

## Declared parents

The statistic above only refuses. Other guesses used to select a parent: `push` trusted a pulled directory unless samples of its replaced versions
objected, and `PushCallback` chose among the mark, the Hub's cache and the base. Each fix of one guess left another case, and three restored a retraction or
cancelled a contribution: a directory that was created again, a second run from one pull, and an adapter that was loaded onto a later version.

| Option | Result |
|---|---|
| More records beside the directory | They are deleted with it, and a correct loop leaves the same records as a second run from one pull |
| Accept a directory if untrained elements, such as unused embedding rows, equal its version's | Rejected by reasoning. Under `task_arithmetic`, two versions that differ by a LoRA adapter have the same embeddings, so its retraction would be undone |
| A declaration, the input's own mark, or equality of all weights before the training | Chosen. Only the callback sees the weights before their training |

The cost is that a state dict and an adapter with saved modules need the digest even if their directory never changed. A digest alone fails once its
version is gone, although the team has the bytes. `PATH@DIGEST` gives both; `--force` did that before, but skips every other check too.

The callback refuses a parent that the weights contradict, as `push` does for a mark, instead of replacing it. That removed its records of verified and refuted parents:
it writes the confirmed digest into the model's config.

Two exact clues were unused. LoRA factors name their model, whose version now guards the slot. That directory may have been pulled again, which gives a false
`conflict` and no wrong delta. And every checkpoint of a base with a mark has that mark, so one without it was loaded from something else.

## A checkpoint of the previous base without a mark

A state dict has no config, and a base from a Hub download has no mark. Model-run tests pushed weights of the previous base in both cases, and the served model
kept none of the first round (a fraction of -0.003).

| Option | Result |
|---|---|
| Read the digest in the base's header | The canonical form omits it |
| Mark the config at `pool create`, and refuse every input without the mark | Refuses ordinary state dicts and Hub-loaded checkpoints, and does not cover existing pools |
| Refuse a delta that leads to any other pool's base | The relation has no direction. A run's next checkpoint in the first pool leads to the second pool's base |
| The same, if this base is a version of that pool | Chosen. The mark names that version, or the base's bytes after a version's header have its model hash |

Only a suspect sample causes those hashes. Its slope must be 0.6 to 1.4 and its correlation 0.45. Those limits are from the experiment above, and were not measured for this case.

A pulled directory that is the pool's base was refused as a parent, since the base's mark was ignored. Its payload hash now proves that it is the base. The mark alone
does not, since a base that was trained from the directory has it too.

## Excluding a parent

The first choice refused only an evident continuation. A test pushed a continuation of an F32 average with three times a team's update, and a quarter of a retracted delta stayed. The noise also
cleared a checkpoint wrongly: it belongs to one version, and in a busy fleet the parent is a similar one that another node has served.

Now a checkpoint is refused unless its slope on the merged delta, given the team's own deltas, is three standard errors below 0.75. That must hold for the served version and every sampled download.
A node cannot know what other nodes have served, so the served version counts as downloaded.

That slope alone missed a similar version: the merge's noise of rounding or dropping lowers it, in a unit test from 1 to about 0.6. So a checkpoint with any significant slope is also regressed on the part of the
merged delta that up to 8 of its contributions explain, and refused if that slope is significant and at least 0.75. That reads up to 8 more samples of payloads, which was not timed.

`scripts/measure_parent_detection.py` trains the whole distilgpt2 with AdamW on batches of 2 × 64 tokens of six texts, at learning rates of 2e-5 and 2e-4, and saves steps 2, 8 and 32.
The versions are one run of 8 steps, and the average and the sum of three, in F32 and in BF16 with stochastic rounding. The training has F32 master weights. It pushes the sampled parts to three nodes, as another team.
Of the four texts that are trained from the base, one is in the version, and one is similar. The cases share their runs, so they are not independent.

| Input, without `--parent` | Wrong result | 3e43869e | Now |
|---|---|---|---|
| Continued from the version, F32 | Accepted | 4 of 36 | 0 of 36 |
| The same in BF16 | Accepted | 2 of 36 | 0 of 36 |
| Continued from the same average with another digest, both types | Accepted | 6 of 48 | 0 of 48 |
| A run's first push from the base, F32 | Refused | 0 of 72 | 4 of 72 |
| The same in BF16 | Refused | 0 of 72 | 1 of 72 |
| A run's next push from the base, both types | Refused | 0 of 96 | 0 of 96 |

In F32 the continuations had slopes of 0.99 to 1.83, first pushes 0.02 to 1.18, and next pushes 0.02 to 0.38. The five refusals are all runs of 32 steps at 2e-5 against the average.
The threshold was chosen from these same runs. No pool had more than three contributions; the average of many similar runs is their common update, so a new run will be refused there more often.

| Option | Verdict |
|---|---|
| Exclude by the tensors with the lowest slopes | The fourth lowest of 26 was at least 0.83 for continuations and at most 0.64 from the base, so it would accept the four in F32. Not chosen by reasoning: a continuation that resets some layers would pass |
| Ask the fleet who has downloaded what | Rejected by reasoning. Followers download every version, and a node forgets its downloads at a restart |
| Require `--parent` once the pool has published any contribution | Refuses the second push of the README |
| Sample each contribution before its deletion | Rejected by reasoning. It delays a retraction, and a node that joins later has no sample |
| **Refuse an unmarked checkpoint after another team's retraction** | Chosen, unless the pool has had it, or its slot has a run from the base. Otherwise each retraction would stop every running job |
| Exempt such a slot only if the slope on its previous checkpoint may be 1 | Tried. It refused a run's next checkpoint in the harness's training load, probably because of the rounding to BF16 |

The last rule refuses the first push of every unmarked run from the base in such a pool, which the table's pools do not show. It is not applied after a deactivation or a replacement, since most pushes follow one.
[Deactivated payloads are sampled](bugs/continuation-of-deactivated-version-is-accepted.md) instead. Any other parent that only another node has served is missed if the served version is unlike it.
The same holds after a retraction, if the continuation reuses a slot of a run from the base.

## Open: many similar runs

Beside an average of 40 similar runs, a checkpoint from the base needs `--parent base`: `excludes_a_version_however_similar_the_runs_are`. Let each run be a common update c plus a part of its own, and let m be the mean of those parts.
A new run is c + e, and a continuation on other data is c + m + e. The samples show only c + m, since m cancels in every difference of two runs. So no regression on the contributions separates the two inputs.

| Option | Why not, by reasoning |
|---|---|
| Accept a delta without the merge's noise, as 3e43869e did | That accepted 6 of 48 continuations of the same average with another digest, and an F32 average has no noise |
| Accept a slot's next checkpoint if it has all of the previous one's own part | A continuation of the merge on the team's data learns that part again |
| Trust a mark that names the base | `load_state_dict` of a merge leaves it |

`PushCallback` is not affected, since it compares the weights before their training.

## Open: a saved LoRA adapter of a Hub-loaded run

Its config names the repository and no revision, so `push` reads the cache's `main`, which any later load changes. The run's next checkpoint then gets a false `conflict`.
`PushCallback` and a pushed `PeftModel` now write the revision whose weights the model has. A directory of `save_pretrained` has no such evidence:

| Option | Result |
|---|---|
| Keep the slot's parent while the cache has it | A new adapter on the later version leaves the same config and cache, and would drop the first round from the model |
| Keep it if the delta continues the slot's | On a small Llama, the next checkpoint had a cosine of 0.99996 with the slot's delta. A new adapter on the merge had 0.06 with another seed, but 1.0 with the same seed and data, and `Trainer` has a default seed |
| Find another record in the directory | With PEFT 0.22, the run's next checkpoint and a new adapter on the later version had the same model card, config and safetensors header, and shared one cache. Only the factors differed |
| Serve the digest in a config field that PEFT copies | With PEFT 0.22 and transformers 5.27, none of 13 fields, such as `_name_or_path`, `_commit_hash`, `revision` and `model_tags`, reached any saved file. The model card copies only `quantization_config`, which would change the load |
| Patch `PeftModel.save_pretrained` at `import mergemesh` | Rejected by reasoning. It changes another library for the whole process, and a training script that pushes with the command line has no such import |
| Search the Python process for a model with the directory's factors | Rejected by reasoning. An evaluation may have loaded them onto another version, and the command line has no such process |

The first of those two inputs must replace the slot's contribution and the second must not, so only a declaration or a statistic can separate them.
The refusal stays, since it loses nothing: `hub_lora_cannot_replace_own_checkpoint`. Its message used to advise a new slot first, which counts a continued run twice.
It now prints the parent of the slot's run. PEFT saves the `revision` of `get_peft_model`, and `push` accepts that declaration.
