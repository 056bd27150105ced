# Blame, channel updates and cards are built from variants

**Problem.** In a model-run trial with 40 fine-tunes, removing one from a channel needed a download only to learn a digest, finding it moved 10.5 GB for a 269 MB model,
only HTTP could try a weight, and a pulled directory did not say what it was.

**Removal.** The manifest of a variant already makes a node derive it, so the client asks for that and promotes the digest with the channel's head. A single write that retracts and promotes
was rejected without a trial: it needs a record kind, and a missing score would then block an urgent retraction. The price is partial success, so the error lists each channel, and a repetition finds the
remaining ones from their manifests. `--without` starts from the channel's version, since `latest` would ship unevaluated pushes during an incident.

**Patches.** The guess was that a cache smaller than one model still prevents patches between variants. A test with a 1 MiB cache and a 2.4 MB model showed otherwise: a node derives the reader's version again.
Only a reference under another recipe failed, since no history has it. Its description now comes from the cache entry. A larger default cache was rejected, since no size fits every model.
That second derivation costs a merge and has a timeout of 15 s, so `blame` avoids it: it keeps the whole version, links its files into a new directory for each variant, and so always asks for a patch from a model that the node normally serves or pins.

**A repeated promotion** reported `duplicate: false`. Making it a duplicate at the node was rejected: its new head is what refuses a delayed request that observed the old one.
So the command compares the digests, and the audit lists a confirmation instead of a second move.

**The lambda of `ties`.** The manual's range of 0.2 to 0.5 was a guess. One run gave these held-out losses, with the data and adapters of `examples/train_in_rounds.py`, 16 steps each and density 0.2. The base has 5.61.

| Contributions | `average` | 0.2 | 0.35 | 0.5 | 0.75 | 1 | 1.5 |
|---|---|---|---|---|---|---|---|
| 3 | 2.42 | 3.65 | 2.74 | 2.50 | 2.69 | 3.03 | 3.89 |
| 12 | 2.03 | 2.63 | 2.13 | 2.25 | 3.01 | 3.79 | 5.64 |

**Cards.** Escapes in Markdown tables differ between renderers, and autolinks ignore some. An indented code block ends only at a line break, which the table formatter escapes.
The card is one of the pull's files, so it changes with the weights and never replaces a user's file.
