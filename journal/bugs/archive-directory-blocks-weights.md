# A directory of an archive blocked the weights

- **Found by:** an independent model-run test of the clients.
- **Symptom:** After storing `diffusion_pytorch_model.safetensors/config.json`, no `pull` to a directory worked.
- **Cause:** `is_valid_directory` knew only the other name of the weights.
- **Fix:** It refuses both.
- **Test:** `accepts_only_config_and_tokenizer_files` in the API's tests.
- **Cost:** None.
