# A repaired node kept wrong model hashes after its clock stepped back

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** After a rebuild, `/log` and `/manifest` had a wrong model hash if the clock had stepped back since that version's merge.
- **Cause:** The node distrusts the entries up to the time of its last rebuild, which was read from the wall clock and so preceded them.
- **Fix:** That time is at least the latest time of an entry that the node has merged.
- **Test:** The script of this name.
- **Cost:** A rebuild reads the pool's history once. Until the clock reaches that time again, `/log` also omits the hashes of new versions.
