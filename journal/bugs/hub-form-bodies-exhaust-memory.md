# Hub form bodies had no limit

- **Found by:** an independent model-run test of write semantics.
- **Symptom:** 1,100 incomplete `paths-info` requests of one read token held 2.2 GB, and never timed out.
- **Cause:** The route used axum's `Bytes` extractor, without a permit or the transfer timeout. It was the only such route.
- **Fix:** It takes a listing permit, and reads its body like the JSON routes.
- **Test:** `counts_the_bodies_of_hub_requests_as_listings` in the system tests.
- **Cost:** A team's 129th concurrent request gets `overloaded`.
