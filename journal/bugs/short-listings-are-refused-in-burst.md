# A burst of short listings got `overloaded`

- **Found by** an independent model-run test of the fixes.
- **Symptom.** Over half of 400 concurrent listings of one entry were refused.
- **Cause.** The pause after each bulk read was rounded up to a timer tick, and queued listings held their permits.
- **Fix.** A read under 100 µs has no pause.
- **Test.** The script of this name, which is timed.
- **Cost.** None.
