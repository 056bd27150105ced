# The oracle expected evictions after a partial deletion

- **Symptom.** Seed 742000039 failed `NoLeak`: a node retained more than its size limit. My first guess was the links of chains, which most of its pushes have. The file was canonical.
- **Cause.** A deletion has a first record that observes nothing, and others that list the observed writes. The entry node crashed while it stored them, before any acknowledgement, and only the
  first survived. The nodes correctly kept every file until a purge. The oracle assumed that the deletion had observed all that its entry node had.
- **Fix.** The oracle treats such a deletion as one that has observed nothing. `a_deletion_without_its_list_of_writes_keeps_the_files_of_its_pool` replays the seed.
