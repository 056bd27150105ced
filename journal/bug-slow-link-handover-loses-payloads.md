# A handover over a slow link leaves payloads without a copy (open)

- **Found by:** an independent model-run check of recorded histories.
- **Symptom:** At 4 Mbit/s, 16 MB crossed the link for 2.9 MB of payloads. Eight got three copies and two got none, so the stopping nodes logged "keep the data directory".
- **Cause (inferred):** The nodes that stay fetch as they always do. Each takes its own copy from a stopping node, although they could take it from each other.
- **Not tried:** A stopping node could send each chunk once before it repeats any, as the seeding of an upload does.
- **Test:** The script `slow_link_handover_loses_payloads`, which is expected to fail and depends on timing.
