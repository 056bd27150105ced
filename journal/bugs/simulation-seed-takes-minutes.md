# One simulation seed takes minutes

- **Found by:** A run of new seeds.
- **Symptom:** Seed 177003072 passed on `8052290d` after 674 s on a busy machine. Most seeds take about a second.
- **Cause:** Two samples of its stack were in `list_pool_problems`, which classifies each unavailable payload. The run's simulated time advanced throughout.
- **Fix:** None. It breaks no promise.
