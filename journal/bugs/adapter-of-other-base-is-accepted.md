# Adapter of other base is accepted

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** An adapter of another model with the same shapes passed.
- **Cause.** Nothing read `base_model_name_or_path`.
- **Fix.** A sample of the named model is compared with the base, if it is a local directory or in the Hugging Face cache. Names alone would refuse every mirror and copy.
- **Test.** `test_refuses_an_adapter_that_names_another_base`.
- **Costs.** One more request for each adapter. An adapter whose base is not on the pushing machine still passes.
- **See also** [a change of a few rows](adapter-of-model-with-other-rows-is-accepted.md).
