# Removals without a lease

## The problem

Every node must hold an inactive contribution's payload. So a write that makes one inactive leases it, and a holder then has the record and evicts nothing.
Two writes must get through without that lease: a rollback past a push whose payload is unreachable, and a team's deactivation with a lost payload.

The first [left an inactive contribution without a payload](bugs/partitioned-rollback-keeps-no-payload.md). Its fix covered only a replacement of the head that the
rollback had observed, so [a move to another slot](bugs/partitioned-rollback-of-moved-push-keeps-no-payload.md) escaped it. The second [was refused](bugs/lost-payload-blocks-team-deactivation.md).

## The rule

An unleased removal empties its slot, but the other writes decide whether the payload is kept. If they alone make the contribution `replaced`, a node with
only them may have evicted it, so it is `replaced`. A `Keep` that names the removal has leased the payload, and makes it an ordinary one.

## Options

Only the last was built.

| Option | Result |
|---|---|
| The rollback names the replacements that it has observed | This was the first guess, and is not needed. A slot that the rollback has observed as replaced stays so with or without its removal, so the rule needs no test for concurrency |
| Apply the rule to the existing record kind | An upgrade would turn stored `inactive` contributions into `replaced` ones, and evict them |
| A rollback always makes what it removes `replaced` | Every such payload would expire after 24 hours, although no write is concurrent |
| The team's deactivation skips the lost contribution | It would enter the model when its holder returns |
| A new kind that lists which removals are leased | The list changes where a batch is split, so two attempts could have one batch id and different parts |
| Kind 19 with the content of `WriteSlots`, and a `Keep` of the observed head for each leased removal | Chosen. It reuses two encodings, and `decode_operation` returns it as `WriteSlots`, so no reader of batches can miss it |

## Evidence

The oracle has a copy of the rule, so it cannot find an error in it. `write/plan/slots/tests/outcomes.rs` checks the outcome instead: two sides of a partition run random
requests and evict at once, and after the heal one of them must hold each live or inactive payload. With the former kind, seed 13 fails. With kind 19, 20,000 seeds passed, and the test runs 5,000.

## Cost

A node keeps about 170 bytes more for each slot from which a rollback has removed a contribution (computed, not measured). The rule for the former kind stays, since stored records need it.
