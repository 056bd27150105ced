# Comma-separated seeds of a config file were taken for one host

- **Found by:** an independent model-run test of inputs.
- **Symptom:** With `seed = ["A,B"]` a node did not join, and no message named the seed.
- **Cause:** Only flags were split, a host could have any character, and a failed lookup was logged at the level `debug`.
- **Fix:** Every value is split, a host must be a name or an address, and a failed lookup gives a warning.
- **Test:** `a_host_is_one_name_or_address`; the script `comma_separated_seeds_are_ignored`.
