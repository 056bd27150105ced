# Simultaneous rollbacks mixed two versions, and a restore and a creation shared a name

- **Found by:** an independent model-run test of the fixes for identity and writes.
- **Symptom:** On a healthy fleet, two rollbacks through different nodes both succeeded, and the fleet served neither version. A restore and a creation of one name both succeeded too.
- **Cause:** Neither a rollback nor a restore took a [reservation](../conditional-writes.md).
- **Fix:** A rollback reserves its pool's rollback slot, and a restore the pool's name.
- **Cost:** One more round trip for each.
- **Test:** The scripts `simultaneous_rollbacks_mix_versions` and `simultaneous_restore_and_creation_share_name`.
