# A backup of 3e43869e from an undone rotation does not start (open)

- **Found by:** reading the code of key histories.
- **Symptom:** The restored directory refuses the fleet's key, also with `--previous-key-fingerprint`.
- **Cause:** Format 1 lists the keys without the rotations. A rotation and a test of a copy both give the list `old, new`.
- **Options:** Taking each change in format 1 for a rotation would let a backup of a test copy enter the original fleet. Only the operator knows which it was, and can delete `key-fingerprints` from the restored directory.
- **Why no rule exists:** The records don't name a key either, so both cases can give the same backup, and the same flags at the start. A new fleet id for such a restore would keep it out of a running fleet, but would still serve a test's writes as the fleet's.
- **No data is lost:** The directory starts with a third key and `--previous-key-fingerprint`, which needs new tokens. 3e43869e has the same refusal.
- **Test:** `previous_backup_of_undone_rotation_does_not_start`, an expected failure. Its control uses that workaround.
