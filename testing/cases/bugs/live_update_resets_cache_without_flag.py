"""An update resets a live model's cached tensor but not its validity flag, so the model computes with a placeholder.

Promise: following.md: a `hold_version` block sees exactly one verified version (R19).
Trigger: `forward` assigns a tensor that it derives from the weight, and records that with `set.discard` on a set of
stale names, or with `setattr` on a flag. A contribution is retracted.
Expected: the output of a fresh load of the reported digest, or a refusal.
With the bug: the tensor has its initial zeros again, `forward` never recomputes it, and the output is of no version.
Control: `forward` assigns the flag.
"""

from training_support import *


def define_module_types(is_control):
    import torch

    class AssignedFlag(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.ones(64), requires_grad=False)
            self.register_buffer("scale", torch.zeros(()), persistent=False)
            self.is_valid, self.stale_names = False, {"scale"}

        def forward(self):
            if not self.is_valid:
                self.scale, self.is_valid = self.weight.mean(), True
            return float(self.scale)

    class CachedModule(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.ones(64), requires_grad=False)
            self.scale, self.is_valid, self.stale_names = torch.zeros(()), False, {"scale"}

    class StaleNameSet(CachedModule):
        def forward(self):
            if "scale" in self.stale_names:
                self.scale = self.weight.mean()
                self.stale_names.discard("scale")
            return float(self.scale)

    class NamedFlag(CachedModule):
        def forward(self, flag_name="is_valid"):
            if not getattr(self, flag_name):
                self.scale = self.weight.mean()
                setattr(self, flag_name, True)
            return float(self.scale)

    return [AssignedFlag] if is_control else [StaleNameSet, NamedFlag]


def run_test(is_control):
    with start_training_fleet() as (_, admin):
        import mergemesh
        import torch

        violations = []
        for module_type in define_module_types(is_control):
            pool, model = module_type.__name__, module_type().eval()
            admin.create_pool(pool, model.state_dict(), strategy="task_arithmetic")
            base_digest = admin.pull(pool, f"{pool}.safetensors").set_digest
            pushed = admin.push(pool, {"weight": torch.full((64,), 0.25)}, wait="fleet")
            with contextlib.suppress(mergemesh.InvalidInputError), admin.follow_model(pool, model) as follower:
                with follower.hold_version():
                    assert model() == 1.25
                admin.retract(pool, pushed.contribution_id, wait="fleet")
                follower.wait_for_version(base_digest, timeout_seconds=60)
                with follower.hold_version():
                    if (actual := model()) != 1:
                        violations.append(f"{pool}: the output is {actual}, and that of a fresh load is 1.0")
        return violations


run_script(run_test)
