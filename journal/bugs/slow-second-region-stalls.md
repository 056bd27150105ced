# A slow second region stops advancing (open)

- **Found by:** an independent model-run test of earlier leads.
- **Symptom:** Under replacements that exceed the link, the region missed 56 to 64 of 70 pushes. In one run only 7 were acknowledged.
- **Cause:** A replica defers no payload.
- **Possible fix:** Apply back-pressure, or let a replica finish one payload at a time.
- **Test:** `slow_second_region_stalls`, an expected failure.
