# One team's reads of a manifest delayed other teams' pushes

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Beside 100 readers of a manifest with 20,000 entries, pushes took several seconds.
- **Cause:** Manifests and short pages were serialized on all threads of the runtime at once.
- **Fix:** They are serialized in their team's turn of the bulk reads. The same for long pages was undone, since queued pages took 400 MB.
- **Test:** The script of this name, which is timed, and so not a part of `scripts/test`.
- **Cost:** One team gets about half of a core on each node for these responses.
