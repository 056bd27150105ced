# The spare model makes a node evict retained payloads

- **Found by:** a model-run repetition of the old script `refused_push_evicts_retained`, whose set-up had passed on `d9e2014f`.
- **Symptom:** With a model of 17 MiB on a disk of 96 MiB, a replaced payload of 1 MiB was evicted at once.
- **Cause:** The spare model for the next merge left 22 MiB free, against a headroom of 24. The node keeps that model and its patches when it restores the headroom, so it took what cannot be computed again.
- **Fix:** Every file in `models/` that is not served counts as free, since any write that needs its space evicts it first. That replaces the separate counts of derived and replaced models.
- **Cost:** On a disk at its headroom, up to about three models less are really free, so a burst more often has to delete the spare model or patches first. It was not timed.
- **Test:** `testing/cases/bugs/spare_model_evicts_retained_payload.py`.
