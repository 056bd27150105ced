# The oracle reported the deletion of a payload that a purge had observed

- **Found by:** The simulation, seeds 143000075, 143002330, 143002382 and 143003514 on `437b604`.
- **Symptom:** `SafeEviction` failed with "no removal has observed its write".
- **Cause:** The oracle. In the first seed, the purge named the push and its replacement. A node that lacked the replacement took the contribution for live, and the oracle looked for it only among those that were not replaced at the purge.
- **Fix:** A purge also covers a contribution of which it has observed more records than the node has.
- **Test:** None of its own. The four seeds pass with the fix.
- **Cost:** None in the product.
