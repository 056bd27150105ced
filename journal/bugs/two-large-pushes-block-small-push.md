# Two large pushes made a node refuse their team's next one

- **Found by:** an independent model-run test of [the second region's back-pressure](slow-second-region-stalls.md), which caused it.
- **Symptom:** After two large pushes over a slow link between two regions, a push of 1 KB got `overloaded` for about 30 s. The message gave the elapsed time as the remaining one.
- **Cause:** Two waiting writes counted as a queue.
- **Fix:** It takes five, and the message names a backlog.
- **What failed:** Throttling only writes whose records span over 11 s. It admitted a second burst while the first still waited, and a node missed 21 pushes.
- **Test:** `two_large_pushes_that_wait_for_a_slow_second_region_are_no_overload`.
- **Limit:** Like the back-pressure within a region, it refuses a throttled team's pushes of any size.
