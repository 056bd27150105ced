# Pin named after commit gives missing snapshot

- **Found by** an independent model-run test of the clients.
- **Symptom.** For a pin whose name has 40 hexadecimal digits, `snapshot_download` of huggingface_hub 2.9 returned a directory that did not exist.
- **Cause.** The client takes the name for a commit. It stores each file under the commit of the response, and returns the directory of the name.
- **Fix.** A node refuses the recursive listing of such a name, and its error has the commit to pass. With the name as the response's commit, the client would
  use its cache without a request, and so load the old model after an admin has moved the pin.
- **Test.** `test_refuses_the_snapshot_of_a_pin_that_is_named_like_a_commit` in `python/tests/test_hub_protocol.py`.
- **Cost.** `snapshot_download` with `local_dir` and `list_repo_files` send the same request, so they need the commit too. A client that has cached the listing does not request it again.
