# A node served nothing after a graceful restart on a full ext4 disk

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** An unprivileged node whose model exceeds its memory answered `catching_up` until root freed space.
- **Cause:** The shutdown deleted the model files, whose blocks went to root's reserve.
- **Fix:** A shutdown on a full ext4 disk keeps them, and the next start overwrites them as after a kill.
- **Test:** The script of this name.
- **Cost:** None. A disk that root fills while the node is stopped still has no room for such a model.
