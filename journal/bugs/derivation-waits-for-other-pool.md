# A small derivation waited for a large one

**Found by** an independent model-run test of merging.

**How it showed.** An earlier version of a pool of 1 KiB took 3 s while another team derived a version of a large pool.

**Cause.** All derivations of a node shared one permit.

**Fix.** Each size class of merges has a permit of its own.

**Test.** `a_derivation_waits_only_for_one_of_its_size_class`.

**Cost.** Up to 4 derivations run at once, each with its threads and its model file.
