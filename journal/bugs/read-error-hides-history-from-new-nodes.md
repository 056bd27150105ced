# A passing read error hid the version history from new nodes

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** New nodes were ready without a survivor's manifests, and never asked again. A stopping node logged no warning.
- **Cause:** A listing and an export ended silently at an unreadable block, and a failed `stat` meant no history. A failed copy was never repeated.
- **Fix:** A listing says whether it is short, and the receiver counts the versions of an export. After a short or failed copy it logs a warning and asks that peer again while they are linked, after 1 s and then
  with delays that grow by a quarter, up to an hour. It does not confirm such a handover.
- **The same mistake:** A failed `stat` also meant that a pool had no rebuild time, that a directory had never met the previous release, that it was new, and that a kept log's name was free. The first now counts as
  a rebuild at the current time, and the others are errors.
- **Cost:** The node is ready during the repetitions, so a bad sector blocks no start.
- **Test:** `a_listing_and_an_export_show_that_a_read_error_has_shortened_them`, `a_failed_stat_of_the_directory_is_no_empty_history`, and the script `read_error_hides_history_from_new_nodes`.
