# Failing seeds of fdcd4984

| Seed | Check | Cause | Fix and test |
|---|---|---|---|
| 953000803, and 953500673 with `--sharing --chains` | `RemovalNeedsRetraction` | The oracle. A disk was over 1 s late with the records of a duplicate write, so its node merged a version without a retraction's contribution before it had stored that retraction. The oracle counted only new records as late | It counts every unanswered record. The test is in `oracle/late_retractions.rs`, and the seeds were not replayed |
