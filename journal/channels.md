# Channels, and versions on request

## The problem

Moving the name `production` took an unpin and a pin. Readers got an error in between, another team could take the name, and the previous
model was deleted. Nothing could show a delta's effect before the fleet served it. The options below were compared by reasoning about
failure cases, not by measurement.

## The record

| Option | Outcome |
|---|---|
| An unpin and a pin in one write | Two records arrive separately, so there is still a gap, and concurrent moves leave two versions under the name |
| A slot write that selects a version, with the previous versions found by following heads | A sole surviving replica may lack the earlier records, and then pins nothing but the current version |
| **The whole state in each record**: owner, current and two previous versions | Chosen. About 600 bytes a move. It has the slots' order and request guard, so no clock decides |

The loser of concurrent moves was acknowledged, and readers on its side used it. Counting it as "previous" would send `--previous` to a
version that the winning side never had. So it is pinned apart, as a conflict, until the next promotion.

`--previous` swaps the first two versions instead of popping a stack. A pop would unpin the model that was just left, so a mistaken
`--previous` could not be undone.

A request without a head, a request id or `expect` that names an earlier version looks exactly like a delayed retry. Answering it as a
duplicate would silently ignore a deliberate move back, so it gets `conflict`.

## Readers during a move

The first idea was to serve the newest of the head's three versions that the node holds. It fails twice: a node that is three moves
behind holds none, and after the loss of a file or a restore from an old disk it goes back to a version that was rolled back. So
each node remembers the version that it serves, keeps its files, and only advances. After a start it serves only the current version,
deriving it from the payloads if it lacks the file.

This also exposed a fault of pins: once a digest was pinned, a node refused to derive it and waited for the pin's file. It now serves the
digest as before until it holds that file.

## `--with` and `--without`

Adding a staged checkpoint beside its slot's current one would evaluate a set that can never be published. So `--with` displaces the
other contribution, and gives the digest that `activate` would. A derived set is in no history, so its lockfile records its origin.

For an edited lockfile, deriving the edited list was rejected: the file's digest and model hash would then describe other bytes than
the pull returned.
