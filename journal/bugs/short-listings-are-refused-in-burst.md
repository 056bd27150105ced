# A burst of short listings got `overloaded`

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Over half of 400 concurrent listings of one entry were refused.
- **Cause.** The pause after each bulk read was rounded up to a timer tick, and queued listings held their permits.
- **Fix.** A read under 100 µs has no pause.
- **Test.** The script of this name, which is timed.
- **Cost.** None.
- **Open again.** On a busy machine, `de75584b` refused 45 to 261 of the 400 in each of 8 runs, and `d9e2014f` none in 6 of 7. The cause is unknown. It is not the pause: with none below 1 ms, the count stayed at 45 in 3 of 3 runs.
- **Probable cause, by reading.** The default page limit exceeds one batch, so even a listing of one entry waits in its team's queue, and yields, while it holds its permit. A page of up to
  16 entries is now encoded outside that queue. `scan_in_batches` also reads a first short batch before it queues.
- **Result.** With both, none of 400 was refused in 5 of 5 runs on a busy machine. ea000191, beside it, refused 243 to 272.
