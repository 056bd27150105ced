# Balanced hub load mixes module versions

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Behind a load balancer, sentence-transformers 3.3 loaded modules of two versions.
- **Cause.** Only one node knew the version of the load.
- **Fix.** A cookie carries it. See [running downloads](../running-downloads.md).
- **Test.** `a_cookie_gives_modules_their_transformers_version_on_every_node`.
- **Cost.** A proxy that drops cookies leaves the earlier behavior.
