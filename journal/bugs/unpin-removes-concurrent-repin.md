# An unpin removes a concurrent repin (open)

- **Found by:** an independent model-run test of the fixes for writes.
- **Symptom:** One side of a partition repeats a pin and unpins. That also removes a repin on the other side, with its model. It is a regression of d2848965.
- **Cause:** A repetition and a repin both take the next revision, so the unpin names both.
- **Options:** They need distinct identities. No fix has been tried. The earlier fix stays, since its bug lost a pin to one delayed request.
- **Test:** `unpin_removes_concurrent_repin`, an expected failure.
