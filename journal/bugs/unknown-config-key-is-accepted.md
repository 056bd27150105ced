# A new architectural key in a config with unknown defaults is accepted

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** A checkpoint of a model type with remote code sets `rope_theta`, which the base's config omits. `push` lists the key as `not adopted`, and the merge runs with the class's default.
- **Cause.** The table of defaults has only the types of transformers and diffusers.
- **No fix from the configs.** `save_pretrained` writes the default of each key that the base omits. A class whose default is that value and a run that has changed it give the same two files, and only the class's code tells them apart.
- **Attempt.** I omitted one architectural key from the config of each of 781 types of transformers, and saved it again. All 781 gained that key, so refusing a key that only the input has would refuse each such ordinary checkpoint.
- **Test.** `test_refuses_an_architectural_key_that_the_base_omits` is expected to fail for `remote`.
