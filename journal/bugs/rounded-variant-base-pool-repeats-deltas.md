# A fork onto a rounded variant without a config repeats deltas (open)

- **Found by:** reading the fixes for lineage.
- **Symptom:** `--base-pool` adds the deltas twice if that pool's base is a BF16 recipe variant in a single file, and the rounding exceeds the deltas.
- **Cause:** The canonical base omits the header's digest, so only the correlation is tested, which the rounding lowers.
- **Options:** No code was tried. The pool's creation could store the digest, which needs a new record kind.
- **Test:** `rounded_variant_base_pool_repeats_deltas`, which is expected to fail.
