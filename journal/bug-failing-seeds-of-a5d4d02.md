# The failing seeds of `a5d4d02` (open)

3 of 10,000 seeds from 160000000 fail, and 7 of 10,000 from 161000000 with `--sharing`. `the_seeds_of_open_bugs_still_fail` replays them.
The causes are from traces and the source. No fix has been tried.

| Seed | Wrong | Cause |
|---|---|---|
| 160003718 | Product | The base is lost, and each hedged or reconnected replica repeats its progress, which restarts `PROGRESS_TIMEOUT`. `record_status` tracks progress by link, not by node id. |
| 161002500 | Product | Three shared jobs that only retract take 11.5 s, since `may_defer_writes` renews the deferral. A cap would delay retractions. |
| 160000412 | Oracle | A partition separates a quorum from every holder of the base, which `needs_lost_base` does not accept. |
| 160004735 | Oracle | `cancel_merge` takes `uncancelled_set` before the job ends, so `observe_job_end` misses that retractions have outpaced it. |
| 161003090 | Oracle, by inference | A promotion awaits a withheld payload, whose retraction removes it from `may_need_faulty_blob`. |
| 161006487 | Oracle | Two attempts of one promotion differ in `resolved_heads`. The product unites them, and `apply_promotion` keeps one. |
| 161007998 | Undecided | A miscomputing node probably waits for patches while messages are lost, as in seed 81002115. |
| 161009271 | Undecided | After a slow merge, the snapshot of an earlier job arrives 0.3 s into the retention of a replaced payload, which the node deletes 1.4 s later. |
| 161008990, 161009579 | Undecided | Not diagnosed. |
