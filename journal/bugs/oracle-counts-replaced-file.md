# The oracle counts a replaced file as a replica's copy

- **Found by** the simulation: seed 917002280 on `64031bfa`, `NoLostWrite`.
- **Symptom.** A duplicate upload replaced a base at 72.81 s, and a slow disk delayed the old file's deletion until 74.74 s. The replica committed at 74.33 s. A bit of the new file flipped at 74.36 s and was repaired before the acknowledgement at 74.42 s.
- **Wrong guess.** That the replica had answered with an unsynced repair. It had answered before the flip, with a verified and fsynced file. No protocol excludes damage between an answer and the acknowledgement.
- **Cause.** The oracle releases a replica that a fault has damaged. Here it found no flipped bit and a durable file, the old one, and then reported that file's deletion.
- **Fix.** A file that is being deleted does not count if a fault has damaged its replacement. Ignoring every such file would have hidden a node that deletes its only copy.
- **Test.** `only_an_eviction_or_damage_of_its_replacement_excuses_the_deletion_of_the_last_durable_file`.
