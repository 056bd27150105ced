# What a base contains

## Problem

A base's contents were taken from the command that had created its pool. `pool create` and `pool fork --base` with a pulled version gave a base that counted as empty,
so folded deltas were added twice, and retractions raised no alarm.

## Recognizing a version

| Option | Verdict |
|---|---|
| Index the folds by base hash when records are applied | Misses every version that was never folded, and changes the meaning of stored pools |
| Trust the digest in the header or the mark | A fine-tune keeps the mark. Clients subtract a fold's base for its version, so the tensors must be equal |
| Refuse a base that names a version | Breaks a documented workflow |
| Hash it for the named version, and for served versions with equal samples | The first choice. It missed an unnamed earlier version |
| **Hash it once, and its first chunk for each version in the histories** | [Chosen](bugs/unnamed-base-hides-earlier-version.md) |

A match gets the records of a fold, which 3e43869e reads too. A fork then has two origins, the copy and the fold, as concurrent forks always could.
`list_base_origins` follows them for overlaps, retractions and retention. A fork's plan is checked against the records that it is about to write.

A created pool with such a base lists its ancestor, and so refuses an unmarked checkpoint without `--parent`, as a fold does. Hiding the ancestor would have kept that push working,
but a late adapter in a folded slot would then count twice, and the sample misses large updates.

Not recognized are an unnamed version beyond the searched histories, a version of a purged pool, and a base that was trained further. The client's sample still checks pushes to those.
A pool that 3e43869e has created gets no record; `--base-pool` compares its base with the folds and the served versions.

## A base without a record

A recipe variant's digest covers its recipe, so no history has it. A fork onto it added the deltas twice.

| Option | Verdict |
|---|---|
| Remember the digests of derived variants | Lost at a restart, and unknown to other nodes |
| Write the version's digest beside the variant's | A single file has no config, and its header is hashed |
| Refuse every base with an unknown mark | Refuses the fine-tunes of other pools and fleets |
| Regress on the served model | Tried. On distilgpt2 in BF16, with two LoRA runs at 2e-4, it missed 3 of 4 variants, since each merge has its own rounding noise |
| **For a base that names an unknown version, refuse a significant slope on the contributions** | Chosen, from a quarter of their share in an average. It is not applied to other bases: a model's next release differs by far more than the deltas, so a correlation of 0.05 can give that slope |
| **Refuse a correlation of 0.45 with the sum of up to 64 contributions, or with one** | Chosen. It holds for any lambda. A uniform offset and weight decay are excluded first; without that, any two constant shifts were refused. Bases with a common fold are exempt, since a repair resembles the next round's deltas |

On that distilgpt2, at 2e-4 and 3e-3, all 8 variants are refused: `--lambda 0.9`, `task_arithmetic`, `ties` and `dare_linear`. Independent runs of that model reach the slope too, so [a digest that any pool knows is ignored](bugs/fork-refuses-pulled-independent-base.md).

### One rule for every base

The correlation falls with each further step of training, and the slope does not. A fine-tune of the merge and a release that has learned the same can have equal bytes, so only the user can tell them apart.
Now any base is refused at a significant slope of 0.75 on the merge or on one contribution, as a checkpoint is, and `--independent-base` overrides every sample but no record.
A common origin exempts only a repair, whose base has no contribution that the source's base lacks. The lower slope applies to a possible variant: its digest is unknown, or it is within a rounding step of the source's base.

distilgpt2 was trained in F32 at 1e-4 for 4 steps on two texts, which gave an average and a sum. Three other texts gave the new bases, after 4, 16 and 40 steps. One text is similar to a merged one. The sampled parts were forked on three nodes.

| New base | Slope | Correlation | Wrong before | Wrong now |
|---|---|---|---|---|
| Trained from the merge | 0.99 to 1.51 | 0.28 to 0.83 | 9 of 18 accepted | 0 |
| Trained from the source's base | 0.06 to 0.72 | 0.09 to 0.15 | 0 of 18 refused | 0 |

The slope of an independent base rises with its training, so a longer one on similar data will need the flag. A slope needs 8 standard errors, so a base that differs by over about 30 times the deltas passes; refusing that would refuse every new release. `test_a_fork_refuses_a_fine_tune_with_a_hundred_times_its_deltas` is expected to fail.

## Retractions in other rounds

One contribution can be pushed to two rounds. A retraction in the earlier one may mean that it is harmful, or that the push has moved to the open round.

| Option | Verdict |
|---|---|
| Count every ancestor's retraction | A moved push would block the promotions of every later round, also in stored fleets |
| Count only an admin's | The same for a fleet whose users are all admins, and a team's own alarm is lost |
| Compare the records' times | Clocks decide, and old records are on the disk |
| **Count those that the fold has not observed** | The retraction lists the open round under `live_in` before the fold, and the next one under `folded_into` after it |

That needs one bit for each folded contribution, so the fold splits them between two record kinds. Both only add, so their order does not matter.
