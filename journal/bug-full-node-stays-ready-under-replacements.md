# A full node stays ready while its slots are replaced (open)

- **Found by** an independent model-run test of the fixes.
- **Symptom.** A node without room for new payloads stays ready with another model than the fleet's.
- **Cause.** Each payload has its own timeout of 20 s, and each replacement starts a new one.
- **Fix.** None has been tried. A timeout for each slot would probably do.
- **Test.** The script of this name, which is expected to fail.
- **Cost.** None.
