# SGLang loses its served model name (open)

- **Found by** an independent model-run design review.
- **Symptom.** After a reload, `/v1/models` has the directory's path instead of `--served-model-name`.
- **Cause.** In the source of SGLang 1.0.2, a successful `/update_weights_from_disk` assigns its `model_path` to the name. Nothing else assigns it after the start, so no route restores it.
- **Options.** Sending the name as the path would load other weights if it is another directory or a Hub repository. Refusing the reload would keep a retracted contribution.
  The name stays if it is a link to the output and is passed as `--directory`, which the manual describes.
- **Test.** `test_sglang_keeps_its_served_model_name` in `python/tests/test_reload_hooks.py`, an expected failure.
