# A slot had a gap after a deactivation during a merge

- **Finder:** the simulation, seed 97200111 with `--sharing` at 42d0826 (`NoSlotGap`).
- **Symptom:** a plain push was replaced and then deactivated while its first merge ran. That version had it, and the next one had neither it nor its successor, whose payload was still arriving.
- **Cause:** a plain push's slot has no entry once its payload is held, so a job records no value for it. The replacement created an entry with an empty published value, which the publication did not update. The node then took the contribution for one that it had never served.
- **Fix:** a new entry remembers a winner that the last version lacks. If the running job's set has it, it becomes the published value.
- **Test:** `a_plain_push_that_is_replaced_and_deactivated_during_its_merge_stays_until_its_successor_is_held`.
- **Cost:** one value for each unsettled slot, and one pass over those slots for each job and publication.
