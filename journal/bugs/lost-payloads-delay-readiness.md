# The timeouts of lost payloads added up after a start

**Found by** the simulation (`Convergence`).

**How it showed.** A restarted node with several payloads that were damaged everywhere found them one after another, waited 20 s for each, and was not ready after 60 s.

**Cause.** Only a failed read started a scrub of the other files. A scan for a peer or a write that found the damage first cancelled the merge, and started none.

**Fix.** A failed scan starts the scrub too.

**Cost.** One scrub pass, at its usual rate, after such damage.

**Test.** `a_failed_scan_of_a_held_file_starts_a_scrub_of_the_others`.
