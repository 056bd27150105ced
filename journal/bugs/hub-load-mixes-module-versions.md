# sentence-transformers 3.3 loaded modules of two versions

- **Found by:** an independent model-run test of the clients.
- **Symptom:** A push during the load reached only the Dense module.
- **Cause:** `load_dir_path` resolves the name again for each module.
- **Fix:** A module is of the version of its token's unfinished load. See [running downloads](../running-downloads.md).
- **Test:** `a_module_is_of_its_transformers_version_or_is_refused` in the system tests.
- **Cost:** The request is refused if the token has unfinished loads of two versions.
