# One unreadable block prevented the start

- **Found by:** an independent model-run test of storage.
- **Symptom:** After one EIO in `members`, `payloads/packed` or `records.log`, the node exited with an error that named no file.
- **Cause:** Each of them was read whole, and any error was fatal.
- **Fix:** A failed read is repeated block by block, and a block that gives EIO again counts as damage. The pack neither overwrites nor
  reuses such a block. Other errors still end the start.
- **Test:** `a_bad_block_costs_only_its_own_bytes` in `crates/store/src/read_errors.rs`, and
  `testing/cases/bugs/unreadable_block_prevents_start.py`.
- **Cost:** The log is rewritten without the records of a bad block, which return from peers.
