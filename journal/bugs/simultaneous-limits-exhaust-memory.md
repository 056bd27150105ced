# Several maxima at once can exhaust a small node's memory (open)

- **Found by:** a developer's test of the documented maxima.
- **Symptom:** With a data limit of 128 MiB and full sums, simultaneous bursts of uploads, JSON bodies, streams and request headers aborted a node in 1 of 2 runs. With 256 MiB it held in one run.
- **Cause:** The [shares](../memory-shares.md) of the limit add up to more than the limit. A data limit also counts each thread's 2 MiB of stack.
  Only the entry node checks a header's size, so by reading a smaller peer can also be ended by one that a larger node has admitted.
- **Attempt:** The least share of uploads now shrinks below 240 MiB, after which the first three bursts passed. Shares that add up to the limit would leave each too small for one request on such a node.
- **Possible fix:** One budget for all requests, which takes memory from the sums.
- **Test:** `simultaneous_limits_exhaust_memory`, an expected failure.
