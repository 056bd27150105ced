# Failing seeds of 3b37f70e

The 2,000 seeds from 954000000 pass, and so do the 1,000 from 954500000 with `--sharing --chains`. Of the 300 from 987100000, which ran on an earlier commit, one fails, and still does.

| Seed | Check | Cause, model-read from its trace | State |
|---|---|---|---|
| 987100045 | `NoStarvation` | Node 3 finds a payload damaged at 41.7 s, as is every other copy. It gets a new copy at 46.8 s and starts a merge at once, which is still running at 48 s. Promise 25 lets pushes wait for a published payload that was lost, and the check counts that time, so it is probably stricter than the promise | Open. No fix was tried |
