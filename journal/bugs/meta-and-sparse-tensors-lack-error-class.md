# Meta and sparse tensors lack error class

- **Found by** an independent model-run test of the clients.
- **Symptom.** A state dict with a meta or a sparse tensor raised torch's errors.
- **Cause.** Neither kind has a storage that can be saved.
- **Fix.** A sparse tensor is made dense, and a meta tensor is refused by name.
- **Test.** `test_pushes_a_sparse_tensor_and_refuses_those_without_a_file_form` in `python/tests/test_training.py`.
- **Cost.** None.
