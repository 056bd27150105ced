# A late removal hides a full disk

- **Found by** the simulation: seed 520003423 with `--sharing` on `64031bfa`, `Readiness`.
- **Symptom.** A node whose merges failed for lack of space became ready again while the fsync of a retraction took over 1 s.
- **Cause.** Readiness read only a pool's most urgent stop cause. `RemovalNotStored` precedes `DiskFull`, and so does a payload that fails with I/O errors.
- **Fix.** Readiness reads every cause. Reordering them would have changed the reported problem, and left one cause hiding another.
- **Test.** `an_unstored_removal_does_not_hide_a_lack_of_space_for_models`.
