# A deleted round lost its folded payloads at once

- **Found by:** an independent model-run test of storage.
- **Symptom:** After `pool delete` and `pool restore` of a round, the repair of its base gave `version_gone`.
- **Cause:** Only existing pools held the payloads of their folds, and the periods of those had ended long before.
- **Fix:** The folds of a deleted pool rank like its pins. The deletion's timestamp is a part of their removal id, so it restarts their period.
- **Cost:** A folded payload that is replaced after that deletion also gets the longer period, until the deleted pool is purged.
- **Test:** `a_folded_payload_stays_for_the_period_of_the_deleted_pool_whose_base_contains_it`, and the system test `the_payloads_of_a_folded_version_stay_while_both_pools_exist`.
