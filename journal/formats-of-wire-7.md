# The formats of wire version 7

Several fixes of `3e43869e` need a new record or message. They were designed together, as one wire version, before the work was divided.

## Rules

- Wire 7 only appends record kinds, fleet facts, messages and fleet questions. It links with wire 6, and the code for wire 5 is deleted.
- Each gate names its version: `is_finalized(6)` for chains, bindings, cuts, folds, annotations and removals, and `is_finalized(7)` for the new records.
  Before, some gates tested `PROTOCOL_VERSION`, so that raising it would have switched off those features in a finalized fleet, and marked bound files as decoded.
- New local state goes into new files, which `3e43869e` ignores. A directory has format 5 until the finalization, and then 6. (`3e43869e` itself writes 4, and 5 once finalized.)

## What the change of release needed

| Problem | Options | Choice |
|---|---|---|
| A finalized fleet stops the pools of an outdated member with a record that the member cannot decode. `3e43869e` decodes the record that served for `d9e2014f` | A record kind that no release knows would stop the pool on that member after its upgrade too | The fact `Wire6Refused`, which this release ignores. Each release needs its own |
| A node of wire 6 accepts records only on an admitted link | Refusing after the admission lets an empty, outdated node adopt the fleet's id | A known member passes the admission and is then stopped. Any other peer is refused at once |
| A node of wire 6 answers the question for its release, and any answer counted as an upgrade | | An answer counts by its wire version |
| A union with a finalized fleet would end the other's upgrade, and a hello cannot gain a field | A further message before each hello | `has_seen_previous_release` now means that an upgrade is in progress. **Cost:** `fleet unite` is refused at an upgraded node until both fleets are finalized again |
| Treat every fleet as finalized at 6, and delete the code for fleets without an id | Directories of older releases have no id, and a fleet of `3e43869e` may still hold nodes of `d9e2014f` | Kept |

Cells stay separate by wire version, so a half-upgraded cell shares its merges among fewer members.

## Tests

In 70% of the simulation's upgrades, a node of the previous release finalizes at 6 first, so that the fleet uses those formats throughout. The others have never been finalized.
The tests of wire 5 are deleted with its code. The oracle lost two exemptions for it: in the awaited members, and in separate fleets.
`outdated-node` failed once `3e43869e` was the previous release: its outdated node took over 15 s to stop. That binary waits 26 s for a handover when it is cut off with the only copy of a record, as its manual says,
and `d9e2014f` had no handover. That one stop now gets the documented 30 s, and the others keep 15 s.
`format-5.tar.gz` is a directory of `3e43869e` with chained files, annotations and a fold.
