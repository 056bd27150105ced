# A team's event streams blocked its downloads on a small node

- **Found by:** an independent model-run test of [the shares of memory](../memory-shares.md), which caused it.
- **Symptom:** With `--memory-limit 256`, 597 streams took all of a team's requests, and each of its downloads got `overloaded`.
- **Cause:** The limit on requests shrank with the memory, and those on streams and waits stayed at 1,024.
- **Fix:** Those are half of the connections.
- **Test:** The script of this name.
- **Cost:** A node with 256 MiB takes 512 streams of a team.
