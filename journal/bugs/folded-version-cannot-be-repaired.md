# A folded version cannot be repaired

- **Found by:** an independent model-run test of the guides.
- **Symptom:** One more push to a slot after the fold let the folded payload expire. The guide's repair then gave `version_gone`, and the next round refused every promotion for good.
- **Cause:** Nothing held the payloads of a folded version.
- **Fix:** They rank like those of a pin, while their pool exists and the base of an existing pool contains that version. The ancestry records list them, so it needs no new record. Every node fetches them, and hands them over.
- **Cost:** One more payload on every node for each slot that was pushed to after its fold. A payload that an earlier release has evicted raises no alarm, since no command would end it.
- **Test:** The system test `the_payloads_of_a_folded_version_stay_while_both_pools_exist`.
