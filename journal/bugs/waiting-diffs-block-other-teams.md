# Diffs that waited for the fleet delayed all other diffs

- **Found by** an independent model-run test of the fixes.
- **Symptom.** With a paused node, an admin's diff of two local versions took over 3 s.
- **Cause.** The queue that bounds the memory of diffs was entered before the search for their versions.
- **Fix.** It is entered after that search.
- **Test.** The script of this name, which is timed.
- **Cost.** Each team's first queued diff holds the sets of its two versions.
