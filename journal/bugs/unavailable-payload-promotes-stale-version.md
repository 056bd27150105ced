# An unavailable payload let `promote` take a stale `latest`

- **Found by:** an independent model-run review of the fixes.
- **How it showed:** The channel got a version without a push that another node had served.
- **Cause:** The check compared the count of unpublished contributions with that of unavailable payloads. It also ignored weights.
- **Fix:** The node lists the contributions that differ from the live set. Each must be served, or have an unavailable payload, or stand in for one.
- **Test:** `an_unavailable_payload_excuses_only_itself_and_its_predecessor` in `crates/protocol/src/outcome/tests.rs`.
- **Cost:** One pass over the live ids for each pin, promotion or fork of `latest`.
