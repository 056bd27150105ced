# A small push waits behind a throttled team's chunks

- **Found by:** an independent model-run test of the core. Release 3e43869e has the bug too.
- **Symptom:** The second region receives 8 Mbit/s, and one team keeps 8 pushes of 2 MB running. From 30 s on, another team's push of 1 KiB is acknowledged after up to 54 s. Retractions take about 1 s.
- **Cause:** A link orders only the chunks that it has not yet written to its socket. An upload's first 8 MiB go to the importers unasked, so the admitted payloads are in the kernel's send buffers at once.
  `ss` showed up to 7 MB in one connection, and 20 MB in the nine that share the 1 MB/s. The small chunk waits behind those of its connection. Backup imports add duplicates. The simulation has no send buffers.
- **Attempt:** With `net.ipv4.tcp_notsent_lowat = 131072`, each buffer had under 160 kB, and the pushes took 2 to 11 s, so the script still failed. The rest of that delay is not diagnosed.
  `TCP_NOTSENT_LOWAT` was not set in the node, since it affects every transfer, and its cost on fast links is not measured.
- **Untried:** A payload under 64 KiB could go on the connection of the records, which changes the wire format.
- **Test:** The script `small_push_waits_behind_throttled_team`, an expected failure.
