# A follower undid a retraction from a version that the other side of a partition lacked

- **Found by:** a model-run review of the fix for plain pulls.
- **Symptom:** An output had one side's version, and a pull on the other side removed a retracted delta. A follower on the first side wrote it back.
- **Cause:** Without the manifest of the output's version, a pull or a starting follower logged no removal.
- **Fix:** It logs every retraction that its node lists, except those that the new version has.
- **Test:** `keeps_a_retraction_from_a_version_that_its_node_lacks` in the system tests, and the script of this name.
- **Cost:** Such an update reads the pool's listing. Its deactivations and replacements are [still not logged](bug-follower-undoes-pull-at-failed-node.md).
