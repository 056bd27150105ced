# After a restore, a folded version could only be the origin of a variant

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `pool fork --version FOLDED` gave `version_not_found`.
- **Cause:** Only a request for a variant [rebuilt the set from the records](restored-round-cannot-be-repaired.md).
- **Fix:** Every request that names the digest does. The node merges the set, which gives its model hash, and records it as a variant.
- **Cost:** One merge. If the set has a retracted contribution, the request gets `version_gone`, also one for its manifest.
- **Test:** `a_folded_version_can_be_forked_without_any_history`, and the script `restored_rounds_cannot_be_carried`.
