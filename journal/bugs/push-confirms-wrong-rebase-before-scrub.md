# A push confirmed a wrong rebase before the scrub

- **Found by:** an independent model-run test of the fixes for storage.
- **Symptom:** After an upgrade, a repeated push named a replica whose file 3e43869e had rebased wrongly. The loss of the other two disks then lost the payload.
- **Cause:** Only [the scrub](scrub-misses-rebase-of-previous-release.md) decoded such files, and it may take days to reach one.
- **Fix:** Such a file counts as undecoded, like one that is held by a binding alone, and so does every file whose chain starts at it. A write or a handover decodes it first. Neither a stored binding nor the decoding of an upload in another form verifies it.
- **Cost:** Until the directory has `rebases-verified`, the first write or handover of a process that needs such a file waits for one decoding of it.
- **Test:** `a_replica_decodes_an_unverified_rebase_before_it_confirms_that_file_or_its_dependent`.
