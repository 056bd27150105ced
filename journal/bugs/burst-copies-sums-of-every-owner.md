# A burst copied the sums of every owner

- **Found by:** An independent model-run test of cells, after a run on 16 machines in which every node copied 4 to 5 GB for 15 s.
- **Symptom:** A shared version with 5 additions took 3 to 6 times as long as one with 4, and each node grew by the size of its sums.
- **Cause:** A burst keeps a copy of the previous sums, from which a retraction can start. Shared jobs did so too, although a cut already bounds their additions. The threshold also ignored
  the size of the sums, which under `dare_ties` at 0.2 is five times that of `ties`.
- **Fix:** A shared job makes no copy. A local one makes it only for a burst that costs more than one dense delta for each plane of its sums, and as before more than 4.
- **Gain:** In the script a node grows by 0 MiB instead of 704 to 716. The machine was too loaded for its times: the ratio was 1.4 before and 1.7 after, with merges of 2.1 to 7.6 s.
- **Not built:** Reusing the buffers of local copies. They would stay resident between bursts, which doubles the memory of the sums.
- **Test:** `only_a_local_job_copies_the_sums_for_a_burst`, and the script of this name.
- **Cost:** A retraction that cancels a shared job subtracts that cut's additions again, in the stripes that had them.
