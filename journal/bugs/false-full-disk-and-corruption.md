# A false "disk is full", and a false "payload file is corrupt"

**Full disk.** `claim_space` refilled the reserve to its target, and then read the target again to admit a payload. `set_models` raises it without the lock.
`a_target_that_grows_during_a_claim_is_no_full_disk` refused 8 KB with 64 GB free. The refill now reports whether it has reached the target that it read.

**Corruption.** The first guess was a read of a deleted or reused file, but events for such a file match no transfer, and are ignored. A received file of unknown size is sealed
at its first use under its final hash, which allocates its remaining chunks. On a full disk that fails, the scan reports a missing file, and the node counted
the lost chunks as damage. It now treats the file as unwritable (`a_growing_file_that_a_full_disk_cannot_seal_is_not_corrupt`).

Both causes were found in the source and reproduced in unit tests. The loads that first showed the messages were not repeated.
