# A live update reverted a server's settings

- **Found by** an independent model-run test of the fixes of followers.
- **Symptom.** `model.temperature` returned to its earlier value if `forward` counted its calls.
- **Cause.** One assigned attribute made the update restore all attributes of the module.
- **Fix.** It restores those that `forward` assigns, and the containers that it may fill.
- **Cost.** If other code has stored a tensor in the module, all are still restored, since any may be that cache's key. The counter itself is reset.
- **Test.** `test_an_update_keeps_the_attributes_that_a_server_sets` in `python/tests/test_derived_state.py`.
