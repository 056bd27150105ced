# Diffusers adapter gets wrong scale

- **Found by** an independent model-run test of inputs.
- **Symptom.** Four forms of an adapter got scale 1.
- **Cause.** The file's name selected the config, and an integer `alpha` counted as a counter.
- **Fix.** PEFT's tensor names need the config file, and other files use their metadata first. A contradiction and an `alpha` tensor are refused.
- **Test.** `test_scales_or_refuses_an_adapter_of_a_diffusers_base`.
- **Costs.** A diffusers file without metadata is refused beside a config with another scale.
