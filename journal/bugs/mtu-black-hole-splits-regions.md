# A path that dropped full-size packets split the regions

- **Found by:** a model-run test of the shipped settings.
- **Symptom:** A push took 16 s and stayed in its region, and no node logged a warning.
- **Cause:** The path dropped large packets without ICMP. Heartbeats and records are smaller, so the links stayed up. A stalled connection was replaced
  by one with the same segment size, and logged only at the debug level.
- **Fix:** `deploy/sysctl.conf` enables `net.ipv4.tcp_mtu_probing`. A node warns when the kernel falls back to small segments, and when it closes a stalled connection.
- **Tests:** The script of this name, which now requires both the push and the warning, and `reports_a_fallback_to_the_base_segment_size_once`.
- **Cost:** After any outage of about 3 s, a connection sends segments of 1,024 bytes until it has probed larger ones.
- **Not built:** A smaller `TCP_MAXSEG` after a stall, which would need no sysctl. Only the dialer can set it, and it cannot tell this fault from a peer's reset. Without the
  sysctl, as in a pod that may not set it, the path stays broken, and the warning names the setting.
