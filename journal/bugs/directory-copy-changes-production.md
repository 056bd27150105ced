# A test on a copied directory changed the original fleet

- **Found by:** the manual's own warning, which an independent model-run test showed on real nodes.
- **Symptom:** A file copy started with other seeds and two empty nodes. A retraction there removed the contribution from production.
- **Cause:** A node dials the members on its disk, whatever its seeds are.
- **Fix:** A directory with another inode or creation time than at its last start is a copy. At a new address and with the same key, it starts only with a seed of its original,
  a member's address as a seed, or `--accept-directory-copy`. A block-level snapshot equals a moved disk, so it still needs its own key.
- **Cost:** A whole fleet that moves by file copies, to new addresses and seeds, needs the flag once. So does a copy from release 3e43869e whose seeds are names, since that release saved none.
- **Test:** The system test `a_copied_directory_joins_its_fleet_only_with_a_seed_of_it_or_the_flag`.
