# A follower undid a retraction from a version that the other side of a partition lacked

- **Found by:** a model-run review of the fix for plain pulls.
- **Symptom:** An output had one side's version, and a pull on the other side removed a retracted delta. A follower on the first side wrote it back.
- **Cause:** Without the manifest of the output's version, a pull or a starting follower logged no removal.
- **Fix:** The first fix logged every retraction that the node listed, and missed deactivations and replacements. Now the output's ids are
  [stored beside it](../follower-removals.md#every-writer-logs-first).
- **Test:** `keeps_a_removal_from_a_version_that_its_node_lacks` in the system tests, and the script of this name.
