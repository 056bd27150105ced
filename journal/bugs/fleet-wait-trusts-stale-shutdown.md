# A wait trusted a shutdown from before a crash

- **Found by:** an independent model-run test of the fixes.
- **Symptom:** Nodes that crashed just after a peer's restart took it for stopped, so `--wait fleet` succeeded without it.
- **Cause:** The saved members lag by up to 5 s, and a backup by more.
- **Fix:** A start forgets other nodes' saved announcements, and learns those that still hold from its peers.
- **Test:** `a_start_trusts_only_its_own_saved_shutdown` in `crates/protocol/src/peers/membership/tests.rs`.
- **Cost:** After a start of the whole fleet, a node that was shut down earlier needs `--allow-unreachable`.
