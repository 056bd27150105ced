# One node's wrong model became every node's channel

- **Found by:** an independent model-run test of merges.
- **Symptom:** A variant from a node with a wrong trim was promoted. Healthy nodes then served two models under one digest.
- **Cause:** Nodes compare the hashes of `latest` only, and copy a pinned model.
- **Fix:** Before a pin or a promotion, the entry node asks its peers whether one has computed that hash. If none has, it lets them merge
  the set one after another, until one agrees or two contradict it. Copies of manifests are no evidence.
- **Test:** `testing/cases/bugs/wrong_pin_spreads_undetected.py`, which `scripts/test` runs.
- **Cost:** One round trip for a version that a peer has published, and otherwise one merge on a peer. Pins of earlier releases are not
  checked.
