# Refusing training that a base contains

## Problem

A slot keeps one checkpoint of a run in a model, and a fold ends the slot. A later checkpoint that was pushed to the next round with `--parent` of the run's start
therefore added the folded training again. Only an equal payload was refused, and only in a push. Tests against the previous code showed two more paths:
`pool fork round-0 new --base-pool round-1` carried even the equal payloads onto their own fold, and a fork onto another base forgot where its runs had started.

## Rule

A **run** is a team's slot and a start. No new record may add a folded payload, or stage or select a contribution in the run of a folded one.
A start is a base's hash if the parent equals any base, and otherwise the parent's digest, since one base has a digest for each recipe and one as a folded version.

| Option | Verdict |
|---|---|
| Check only in the node, before the upload | Misses forks, and the activation of a staged `--replaces` whose predecessor has moved into the slot. It stays as an early call of the same function, which saves the upload |
| Check in each request's plan | Five call sites, each with its own retries |
| **Check the new records of every plan** | One call site. A retry reuses stored records, so it is never refused |
| Refuse the slot, whatever the start | Refuses ordinary rounds, which reuse their slots' names |
| Subtract the folded checkpoint | Its payload may be purged, and under `average` or `ties` the base has only a part of it |
| Store each run's hash in the ancestry record | Needs no old record, but a start may become a base only after that write. The folded pushes have the same facts |

A node that lacks a folded push asks its peers, and then answers `not_observed`. A push from the pool's own base reads no folded push, and a late one only those since its start.

A fork onto another base writes the old base's digest as the parent of each contribution that had none. The alternative, searching the forks for the first pool with the contribution,
would have left the listing wrong.

`pool fork chat new --base pulled/` repeated every delta too, without any fold. The client now sends the version that the upload's header, Hub commit or mark names,
and the node compares that version's runs with the fork's.

## Adapters, and retracted payloads

A user test doubled the training of a late LoRA adapter: factors needed no parent, so the push had none, and counted as trained from the current base.

| Option | Verdict |
|---|---|
| Trust `base_model_name_or_path` | It may be absent, or pulled again |
| Compare its modification time with the adapter's | A pull during the run precedes the next save |
| Require a parent only in a folded slot | The first late push to another slot would record the wrong start, and its successor would pass the next fold's check |
| **Require a parent, a mark or a Hub commit in any slot after a fold** | The rule that unmarked checkpoints already have |

The same test pushed a payload that an admin had retracted to the repaired round, whose base no longer had it. A team now gets `retracted` for it in any later round.
A team's own retraction does not count, since a push to a closed round is corrected by retracting it there and pushing it to the current one.

## Limits

Pushes without a slot are separate runs, in one pool too, and no record relates them. A base that was uploaded is [compared with the versions](base-contents.md).
