# A continuation that trains only norms survives a retraction

- **Found by** an independent model-run test of lineage.
- **Symptom.** It was accepted without `--parent`, and kept all of a retracted delta.
- **Cause.** The node took a sample that equals a contribution's for a duplicate of that contribution.
- **Fix.** The node reports that version as `parent_unless_duplicate`. The client refuses the push unless the pool has had its payload hash.
- **Cost.** One more hash of the delta in that case. A client of 3e43869e ignores the field.
- **Test.** `test_an_equal_sample_is_a_duplicate_only_with_an_equal_payload` in `python/tests/test_parents.py`.
