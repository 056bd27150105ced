# Refused writes of the command line raised no alert

- **Found by:** an independent model-run test of operations.
- **Symptom:** With one of 3 nodes down, every write of the command line failed, and `WritesFailing` stayed silent.
- **Cause:** The node refused the synchronized read before the write, and counted only writes.
- **Fix:** It counts the unavailability of a synchronized read, a head or a plan. The header's value exempts reads that no write follows.
- **Test:** `testing/cases/bugs/refused_client_writes_raise_no_alert.py`.
- **Cost:** A program that sends `X-Synchronize: true` without a write is counted too.
