# Old copies displaced the recent versions

- **Found by:** an independent model-run test of upgrades and operations.
- **Symptom:** Once the version logs were full, replacing every node lost the last 60,000 versions and kept older ones.
- **Cause:** A new node imported a peer's own log first and its copies last, into one log that dropped segments in the order of import.
- **Fix:** That log drops the segment whose latest version was published first. Once it is full, older versions are neither requested nor imported, so
  a handover ends. Sorting the imports would not have covered several peers or later handovers.
- **Test:** `a_full_log_of_copies_keeps_the_latest_publications_in_any_order_of_import`.
- **Cost:** The publishers' clocks decide what a full log of copies keeps. A time in the future counts as the time of the import.
