# Requests at their documented maximum exhausted a small node's memory

- **Found by:** a developer's test of each documented maximum under a data limit.
- **Symptom:** A node with 256 MiB aborted at 8 pushes with headers of 16 MiB, at one archive of 127 MiB, at 200 JSON bodies of 4 MiB, and at 2,048 connections with 32 KiB of headers.
  One with 128 MiB also aborted at 200 requests for variants of 5,000 contributions.
- **Cause:** The budget of headers, the size of an archive and the count of connections were constants, JSON bodies and the sets of variants had no budget, and an archive was copied four times.
- **Fix:** Each is [a share of the limit](../memory-shares.md), beyond which a request gets `overloaded`. An archive's files are slices of it. Open deltas with equal
  headers share one layout, and the default count of merge threads follows the limit.
- **Tests:** The script of this name, and `the_open_containers_of_equal_headers_share_one_layout`.
- **Cost:** A header of 16 MiB needs a node with 1 GiB, an archive of 128 MiB one with 768 MiB, and 2,048 connections one with 512 MiB. A smaller node refuses some
  headers and archives that it survived while it had no other load.
