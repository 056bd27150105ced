# `--max-rate` did not limit frequent small pushes

- **Found by:** an independent model-run test of the limits.
- **Symptom:** A limit of 10 MB/s admitted 60 MB/s, and 256 repeated stagings erased a large push from the meter.
- **Cause:** The meter kept a team's last 256 records, and forgot the others.
- **Fix:** It adds each evicted push to a debt, which lasts until the policy changes. Records that arrive over 10 s out of order don't add up, since a catch-up in reverse order would otherwise block a team that has kept its rate.
- **Cost:** The debt depends on the order of arrival, so a node that has just caught up may count fewer pushes.
- **Test:** The tests of `crates/crdt/src/pools/push_rate.rs`.
