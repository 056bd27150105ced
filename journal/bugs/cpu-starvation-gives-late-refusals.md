# Nodes without CPU time refuse writes late

- **Found by:** [a run of the fault scenarios on an overloaded machine](../stalls-under-load.md).
- **Symptom:** With 8 starved nodes on 2 cores of a busy machine, 121 to 168 of 900 pushes were refused after 6 to 29 s in three runs, although every node was connected.
- **Cause:** Neither the entry node nor its replicas run in time, and a replica that does not run looks like an unreachable one.
- **Open:** A node that does not run cannot refuse earlier, so a fix must avoid the refusal. One candidate is to renew `RECOVERY_TIME` at each
  stall of the entry node, instead of once. It has not been measured.
- **Test:** `testing/cases/bugs/cpu_starvation_gives_late_refusals.py`, which is expected to fail.
