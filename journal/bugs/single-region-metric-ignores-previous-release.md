# The single-region metrics were 0 during an upgrade

- **Found by:** an independent model-run test of fleet operations.
- **Cause:** Only regions that can answer a holding request counted as other regions.
- **Fix:** Summaries of wire 5 confirm records, so records are counted. Payloads are not, since nothing confirms them and every upgrade would raise the alert.
