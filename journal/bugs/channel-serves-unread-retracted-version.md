# A channel was answered with an intermediate version that had a retracted contribution

- **Found by:** An independent model-run reading of the core, confirmed on processes.
- **Symptom:** A node that could not store files missed two moves of a channel, the second of which removed a retracted contribution. It answered with the first move's version, which has it.
- **Cause:** `select_version` took a version whose manifest the node lacks for one without retractions.
- **Fix:** It gets that version's set from a peer, and fails the read if none has it.
- **Test:** `testing/cases/bugs/channel_serves_unread_retracted_version.py`. A full disk does not show the bug, since the node still stores manifests.
- **Cost:** Such a read searches the peers once.
