# A later round refuses a partial fine-tune as an adapter

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** Round 2 refused the guide's push of a trained head, and of a BF16 model with a frozen embedding.
- **Cause:** [The check of merged adapters](restored-adapter-escapes-folded-sample.md) recognized one by its list of tensors alone, and a fine-tune repeats its direction in each round.
- **Fix:** The delta must also have a matrix of low rank. `push` reads a block of up to 384 × 768 values from one matrix of each shape, and projects out the base's rows, whose multiples DoRA adds, and half of its own. An adapter leaves no more than the rounding errors of its merge. Without a block of 64 × 128, the list of tensors decides, [except for a head](later-round-refuses-linear-probe.md).
- **Cost:** Those reads, only in a push that would otherwise be refused. A fine-tune whose update is of low rank, or within one rounding step, still needs `--parent base`.
- **Open:** A restored adapter whose merge has a high rank is accepted again, as by 3e43869e: a rank near half of the block's rows or above (192, or a quarter of the columns), a merge into quantized weights, or DoRA on transposed weights. Only the first has a test. At the full rank, no file distinguishes it from a fine-tune.
- **Rejected:** Undoing the check, since any restored merged adapter would then count twice.
- **Test:** `later_round_refuses_partial_fine_tune`, `test_accepts_a_partial_fine_tune_that_repeats_its_folded_update` and `test_refuses_a_restored_adapter_that_is_merged`, whose case with a high rank is expected to fail.
