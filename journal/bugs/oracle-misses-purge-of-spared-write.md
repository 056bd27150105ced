# The oracle reported the deletion of spared writes that a purge had observed

- **Found by:** The simulation, seeds 141000691 and 143007946 on `437b604`.
- **Symptom:** `SafeEviction` failed. Nothing was lost: in both traces, the purge's record names the write's record.
- **Cause:** The oracle. In the first seed, the purge saw a push as replaced, and a retraction that arrived later spared it. In the second, a later unpin spared a pin, which gave it a revision that the purge had not seen.
- **Fix:** A spared push or pin counts as observed if the entry node had its record. For pushes this is also stricter: a purge of one team's push no longer excuses the loss of another team's push of that payload.
- **Test:** `testing/sim/src/oracle/ledger/tests.rs`. Both seeds pass on `437b604` with this oracle.
- **Cost:** None in the product.
