# A retraction was acknowledged in one region beside a stalled disk

- **Found by:** an independent model-run test of [the fix for a slow second region](slow-second-region-stalls.md), which caused it.
- **Symptom:** With a saturated link and two of three remote disks stalled, 4 to 6 of 9 retractions named one region.
- **Cause:** Any remote replica counted as queued for 5 s, which is as long as a write waits for a record there.
- **Fix:** Only a replica that is receiving an upload counts as queued. Such a write waits 15 s.
- **Test:** The script of this name.
