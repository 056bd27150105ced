# Many small payloads miss the bound on convergence (open)

- **Found by:** an independent model-run test of the limits.
- **Symptom:** A node that has missed 50,000 pushes of 2 KiB converges after about 200 s. The same bytes in 390 payloads take 1 s.
- **Cause:** By `perf`, periodic passes such as `report_unavailable_blobs` visit every pending transfer, while at most 64 are active.
- **Possible fix:** Visit only the active and the due transfers in a tick.
- **Test:** `many_small_payloads_miss_convergence_bound`, an expected failure.
