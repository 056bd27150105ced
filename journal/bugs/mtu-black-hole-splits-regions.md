# A path that drops full-size packets splits the regions (open)

- **Found by:** a model-run test of the shipped settings.
- **Symptom:** A push takes 16 s and stays in its region, and no node logs a warning.
- **Cause:** The path drops large packets without ICMP. Heartbeats and records are smaller, so the links stay up, and `deploy/sysctl.conf` does not enable MTU probing.
- **Possible fix:** Set `net.ipv4.tcp_mtu_probing = 1`, with which the script's control passes, and log a stalled path.
- **Test:** `mtu_black_hole_splits_regions`, an expected failure.
