# An unknown or empty log level disabled the log

- **Found by:** an independent model-run test of inputs.
- **Symptom:** With `warning`, or an empty variable, a node logged nothing.
- **Cause:** `EnvFilter` takes an unknown word for a target.
- **Fix:** Such a word is refused, an empty value counts as unset, and a filter without a level includes errors.
- **Cost:** A node with such a level no longer starts, and a library's target needs `=LEVEL`.
- **Test:** `a_log_filter_never_disables_errors_by_mistake`.
