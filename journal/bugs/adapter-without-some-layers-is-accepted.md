# Adapter without some layers is accepted

- **Found by** an independent model-run test of the limits that the journal and documents admit.
- **Symptom.** An adapter with one of two pipeline stages passed.
- **Cause.** Missing layers were only reported, since PEFT loads such a file.
- **Fix.** They are refused, except layers that `transformers` does not load.
- **Test.** `test_refuses_an_adapter_that_lacks_selected_layers`.
- **Costs.** A generated adapter with a wider config than its weights needs `--force`.
