# An unpin removed the concurrent repin of a team that had an earlier pin

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** A team's pin was unpinned, and another team repinned it. The first team's acknowledged `--repin` was then removed by a second unpin on the other side of a partition.
- **Cause:** An unpin removed the pins of every team that had ever had one, up to its own revision.
- **Fix:** It names a team that an earlier unpin has removed with that unpin's revision, so a survivor that lacks the earlier unpin still revives no pin.
- **Test:** `an_unpin_spares_the_concurrent_pin_of_another_team`, and the script of this name.
- **Cost:** Without `--repin`, such a team's duplicate pin cannot be told from a delayed retry. It stores no record, so no unpin spares it.
