# A fold delays the stop of an upgraded node

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** While fewer than 3 of its peers were upgraded, an upgraded node took 26 s to stop and logged "keep the data directory", although every peer held its files.
- **Cause:** This release hands over the replaced payloads of a fold. 3e43869e confirms only what it keeps itself, which excludes those.
- **Fix:** Its report lists the missing chunks of each unconfirmed file. For a payload that it does not need, an empty list counts as a copy.
- **Cost:** Such a copy may lack its fsync, and has 3e43869e's retention until that node is upgraded. That release handed none of them over. If fewer than 3 peers have the file, the node still waits 26 s and warns.
- **Rejected:** Owing no folded payload in a mixed fleet, since the only holder would then stop without a warning.
- **Test:** `a_complete_file_of_the_previous_release_is_a_copy_only_of_a_folded_payload`.
