# `--since` and `--until` dropped a time's offset

- **Found by:** an independent model-run test of inputs.
- **Symptom:** `09:30:00.123456+02:00` was taken for 09:30 UTC.
- **Cause:** `humantime` ignores the text after a fraction.
- **Fix:** Every time is parsed by `chrono`, which applies the offset.
- **Test:** `applies_the_offset_of_a_time`.
