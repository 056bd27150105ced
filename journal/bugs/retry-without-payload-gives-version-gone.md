# The retry of a saved write gave `version_gone`

- **Found by:** An independent model-run review of recent fixes.
- **Symptom:** A repeated activation, rollback or fork whose payload was lost got `version_gone` and "nothing was changed", although its first attempt had taken effect.
- **Cause:** The retry leases the payloads again, and only a deactivation's failure counted as unconfirmed.
- **Fix:** A plan that has found the request's own records gives `outcome_unknown`, which names the payload. A new request that would change nothing still gets `version_gone`.
- **Test:** The system test `the_retry_of_a_saved_write_whose_payload_is_lost_has_an_unknown_outcome`.
- **Cost:** Clients retry such a write until their timeout. An activation or a rollback without a head or a request id cannot be recognized as a retry.
