# Patches disclosed a retracted version

- **Found by:** an independent model-run test of the limits that the documents admit.
- **Symptom:** For 24 hours, any reader could rebuild the version from the first patch of a chain.
- **Cause:** Patches did not know their versions, and outlived a retraction.
- **Fix:** A node deletes every patch from or to a version that is gone, before it answers and each second. See [running downloads](../running-downloads.md).
- **Test:** `sends_a_patch_from_a_retracted_version_only_to_a_reader_that_proves_to_have_it` in the system tests.
- **Cost:** An output with a retracted version must [prove that it has it](../patches-from-any-node.md), or gets the whole model once.
