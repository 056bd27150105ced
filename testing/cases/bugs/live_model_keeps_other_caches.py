"""A live model keeps a derived value that is not a new tensor in a dict, a list or a tuple.

Promise: following.md ("Caches values that it derives from its tensors: each update resets them").
Trigger: at its first request after `follow_model`, a module caches a value that it derives from its weight: in a
preallocated buffer with a flag, in an object, in a numpy array, or as a float. A contribution is retracted.
Expected: the output of a fresh load of the reported digest, or a refusal.
With the bug: the output of the retracted version.
`--control` assigns the cache as a new tensor attribute.
"""

from training_support import *


def run_test(is_control):
    with start_training_fleet() as (cluster, admin):
        import types

        import mergemesh
        import torch

        class CachingModule(torch.nn.Module):
            def __init__(self, kind):
                super().__init__()
                self.weight = torch.nn.Parameter(torch.ones(64), requires_grad=False)
                self.register_buffer("scale", torch.zeros(()), persistent=False)
                self.kind, self.cache, self.is_cached = kind, None, False

            def forward(self):
                if not self.is_cached:
                    value, self.is_cached = self.weight.mean(), True
                    if self.kind == "buffer":
                        self.scale.copy_(value)
                    else:
                        holder = types.SimpleNamespace(value=value)
                        caches = {"tensor": value, "object": holder, "numpy": value.numpy(), "float": value.item()}
                        self.cache = caches[self.kind]
                return float(self.scale if self.kind == "buffer" else getattr(self.cache, "value", self.cache))

        violations = []
        for kind in ["tensor"] if is_control else ["buffer", "object", "numpy", "float"]:
            model = CachingModule(kind).eval()
            admin.create_pool(kind, model.state_dict(), strategy="task_arithmetic")
            base_digest = admin.pull(kind, f"{kind}.safetensors").set_digest
            first = admin.push(kind, {"weight": torch.full((64,), 0.25)}, wait="fleet")
            with contextlib.suppress(mergemesh.InvalidInputError), admin.follow_model(kind, model) as follower:
                with follower.hold_version():
                    assert model() == 1.25
                admin.retract(kind, first.contribution_id, wait="fleet")
                follower.wait_for_version(base_digest, timeout_seconds=60)
                with follower.hold_version():
                    if (actual := model()) != 1:
                        violations.append(f"{kind}: the output is {actual}, and that of a fresh load is 1.0")
        return violations


run_script(run_test)
