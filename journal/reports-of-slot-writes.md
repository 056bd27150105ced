# Waits, lag and team-wide writes that reported too much

Four reports were wrong, each found by a model-run test on real nodes.

## A retraction's wait, and the lag

Both looked at contribution ids, but a write to a slot also changes a contribution that it does not name.

- `retract --wait fleet` of a push that no node had published returned at once, since no version had that id. Nodes still served its predecessor.
  The condition `excludes` now also fails while the version has a predecessor in a slot that is empty by the records.
  - Requiring the slot's head to be published was rejected on paper. If a later push is the head, the retraction would wait for that payload. If the slot
    was empty already, it would wait for an unrelated merge.
  - A node can store the retraction before the push, and then knows no slot. So the state hash of a fleet wait covers the writes to the contribution, and a wait for
    one node synchronizes first if it knows none. A node of `d9e2014f` computes the hash without them, so that part starts with `fleet finalize`.
- The lag forgot an unpublished push when the next one replaced it, so a node that was 60 pushes behind reported 1 s. It also ignored a change of weight.
  The publisher now keeps each slot write's time until a version has that write or a later one.

## `retract --team`

One write holds 5,000 contributions. The plan took the live ones and then the lowest ids, and the command exited with 0.

| Option | Result |
|---|---|
| Plan the contributions with payloads first | Kept for HTTP clients, but not enough: another node, or the team's own file, can bring back any other |
| Let the client plan again until none is left | Rejected: a later plan removes later pushes, against promise 61 |
| Let the node divide one large body | Rejected: the body's size limit would bound a team's history |
| Return all plans at once, and send each (chosen) | The first has the live contributions, so they still leave in one version. A later failure is `outcome_unknown` |

## The page

It looked for a version only in its own node's history, but nodes skip different versions. `GET /availability` uses the fleet's search for the manifest.
The history also joined the first pusher's team with the slot that decides the state, which may be a second owner's. Listings now have `slot_team`.
