# An adapter with the name of a module could not resume

- **Found by:** an independent model-run test of the fixes for lineage and clients.
- **Symptom:** With `adapter_name="mlp"`, `PushCallback` reported frozen weights as unrestored.
- **Cause:** Three functions took any parameter with that segment in its name for the adapter's.
- **Fix:** They share `list_adapter_parameters`, which requires the segment to be a key of a `ModuleDict` or a `ParameterDict`.
- **Test:** `test_resumes_an_adapter_that_has_the_name_of_a_module`.
