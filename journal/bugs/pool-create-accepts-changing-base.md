# Pool create accepts changing base

- **Found by** an independent model-run test of clients.
- **Symptom.** A base mixed two saves.
- **Cause.** A single file was uploaded without the check that other reads have.
- **Fix.** The client compares the size and the modification time after each read, and aborts the body.
- **Test.** `test_creates_no_pool_from_a_file_that_changes_during_the_upload`.
- **Costs.** One `fstat` for each 512 KiB.
