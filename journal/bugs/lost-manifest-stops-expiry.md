# A lost manifest stopped all expiry in its pool

- **Found by:** A model-run reading of the code.
- **Symptom:** After a restart without any copy of a pin's manifest, no replaced payload of the pool expired or yielded to a write.
- **Cause:** Only the manifest told a node which payloads the pin needs.
- **Fix:** The node also reads the set from its version history, and checks it against the pin's digest. A node without that entry still keeps everything, since any payload may be pinned.
- **Test:** The system test `a_lost_manifest_keeps_only_the_payloads_of_its_version`.
- **Cost:** A node visits its pins every 2 s.
