# Headers of empty tensors exhausted a node's memory

- **Found by:** an independent model-run test of operations.
- **Symptom:** Four pushes with 640,000 empty tensors each took over 1 GB, and aborted a node with less.
- **Cause:** The budget counted a header's text. Its parsed form took 17 times that, was compared with the base only at the end, and
  stayed in memory after the budget had been released.
- **Fix:** The parser stops at 1,024 tensors more than the base has, stores at most 64 dimensions, and refuses an entry that is an array.
  An upload holds its part of the budget until it ends.
- **Test:** `stops_parsing_a_delta_with_far_more_tensors_than_its_base` in `crates/tensor/tests/ingest/errors.rs`, and the script of this name.
- **Cost:** With headers of 10 MB, a team has 6 concurrent uploads at a node. A valid header, as of an admin's base with 300,000 tensors,
  still takes several times its text.
