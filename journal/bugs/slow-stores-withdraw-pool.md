# Consecutive slow fsyncs withdrew a pool

**Found by** the simulation (`Availability`, about 1 in 1,000 seeds).

**How it showed.** A node with a slow disk stopped serving a pool, although it stored each retraction in less than 1.75 s.

**Cause.** The pool had one timer for all overdue removals, which kept running while one followed another.

**Fix.** Each record has its own timer. Merges still pause while any removal is overdue, so a stored retraction that they cannot publish within 1 s still withdraws the version.

**Cost.** One map entry for each unstored removal.

**Test.** `consecutive_slow_stores_of_different_retractions_withdraw_no_pool`.
