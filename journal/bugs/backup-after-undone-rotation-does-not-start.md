# A backup from an undone rotation refused the fleet's key

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** The restored node exited, also with `--previous-key-fingerprint`.
- **Cause:** `key-fingerprints` did not say how each key was reached, so a rotation looked like a test.
- **Fix:** The new file `key-rotations`, and the manifest, list the rotations. Only another change is one-way.
- **Test:** System tests `backup::keys`, and the unit tests of `key_fingerprints.rs`.
- **Cost:** A rotation that `3e43869e` has recorded stays one-way, unless the directory has also undone it.
