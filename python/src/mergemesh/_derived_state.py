"""Resets what the modules of a live model have computed from the tensors of an earlier version."""

import copy
import dis
import functools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from types import CodeType, FunctionType, MethodType
from typing import Any
from weakref import WeakSet

import torch
from torch.utils._python_dispatch import TorchDispatchMode

from mergemesh._attribute_uses import COMPUTED_VALUE, INSERTION_METHODS, AttributeUses
from mergemesh._batching_managers import clear_prefix_caches, has_unpausable_manager
from mergemesh._errors import InvalidInputError
from mergemesh._rescaling import RESCALED_FLAG

_MODULE_ATTRIBUTES = frozenset(vars(torch.nn.Module()))
_MUTABLE_TYPES = (dict, list, set)
_REMOVAL_METHODS = frozenset({"clear", "discard", "pop", "popitem", "remove"})
# With these, code can store an attribute that no instruction names.
_REFLECTION_NAMES = frozenset({"__dict__", "__setattr__", "delattr", "setattr", "vars"})
# A value of these types is a key, a length or a flag, and does not depend on a tensor's values.
_KEY_TYPES = (type(None), int, str, torch.dtype, torch.device)
# The attributes through which a decorator or a descriptor refers to its function.
_WRAPPER_ATTRIBUTES = ("__wrapped__", "__func__", "fget", "func")
_WRAPPER_TYPES = (
    functools._lru_cache_wrapper,
    functools.partial,
    functools.partialmethod,
    functools.cached_property,
    property,
    staticmethod,
    classmethod,
    MethodType,
    FunctionType,
)

# These modules had no cache at the start of an earlier `follow_model`.
_followed_modules: WeakSet[Any] = WeakSet()


def create_refusal(cause: str) -> InvalidInputError:
    return InvalidInputError("invalid_parameter", f"cannot update the model in place: {cause}")


def _get_attributes(module: Any) -> dict[str, Any]:
    """Return the data of `module` that its state dict lacks, without that of `Module` itself."""
    buffer_names = module._non_persistent_buffers_set
    assigned_names = _list_assigned_names(module.__class__)
    return {name: module._buffers[name] for name in buffer_names if name in module._buffers} | {
        name: value
        for name, value in vars(module).items()
        if name not in _MODULE_ATTRIBUTES and (name in assigned_names or not callable(value))
    }


def _set_attribute(module: Any, name: str, value: Any) -> None:
    (module._buffers if name in module._buffers else vars(module))[name] = value


def _walk_values(root: Any) -> Iterator[Any]:
    """Yield each tensor and container that is reachable from `root` through containers."""
    pending, visited_ids = [root], set()
    while pending:
        value = pending.pop()
        if (
            isinstance(value, (torch.Tensor, tuple, *_MUTABLE_TYPES))
            and id(value) not in visited_ids
        ):
            visited_ids.add(id(value))
            yield value
            if not isinstance(value, torch.Tensor):
                pending.extend(value.values() if isinstance(value, dict) else value)


def _find_tensors(root: Any) -> dict[int, Any]:
    return {id(value): value for value in _walk_values(root) if isinstance(value, torch.Tensor)}


def _is_unset(value: Any) -> bool:
    return value is None or (isinstance(value, _MUTABLE_TYPES) and not value)


def _walk_wrappers(roots: Iterable[Any]) -> Iterator[Any]:
    """Yield the functions, decorators and descriptors among `roots`, and those that they wrap."""
    pending, visited_ids = list(roots), set()
    while pending:
        value = pending.pop()
        if not isinstance(value, _WRAPPER_TYPES) or id(value) in visited_ids:
            continue
        visited_ids.add(id(value))
        yield value
        pending += [getattr(value, name, None) for name in _WRAPPER_ATTRIBUTES]
        # A decorator without `functools.wraps` has its function only in the closure.
        for cell in getattr(value, "__closure__", None) or ():
            with suppress(ValueError):
                pending.append(cell.cell_contents)


@functools.cache
def _list_method_code(module_type: type, method_name: str = "forward") -> frozenset[CodeType]:
    """Return the code of a method, and of the methods and properties that it names."""
    owners = [it for it in module_type.__mro__ if it not in torch.nn.Module.__mro__]

    def list_code(names: set[str]) -> list[CodeType]:
        members = (vars(owner).get(name) for name in names for owner in owners)
        return [it.__code__ for it in _walk_wrappers(members) if isinstance(it, FunctionType)]

    pending, visited_names, visited = list_code({method_name}), {"forward", "__init__"}, set()
    while pending:
        if (code := pending.pop()) not in visited:
            visited.add(code)
            pending += [it for it in code.co_consts if isinstance(it, CodeType)]
            pending += list_code(set(code.co_names) - visited_names)
            visited_names.update(code.co_names)
    return frozenset(visited)


@functools.cache
def _find_attribute_uses(module_type: type, method_name: str = "forward") -> AttributeUses:
    return AttributeUses(_list_method_code(module_type, method_name))


@functools.cache
def _list_assigned_names(module_type: type) -> frozenset[str]:
    """Return the attribute names that the code of `forward` assigns."""
    instructions = [it for code in _list_method_code(module_type) for it in dis.Bytecode(code)]
    # An update applies RWKV's rescaling itself.
    return frozenset(it.argval for it in instructions if it.opname == "STORE_ATTR") - {
        RESCALED_FLAG
    }


@functools.cache
def _list_filled_names(module_type: type) -> frozenset[str]:
    """Return the names in those functions of `forward` that change any container."""
    return frozenset(
        name
        for code in _list_method_code(module_type)
        if (INSERTION_METHODS | _REMOVAL_METHODS).intersection(code.co_names)
        or any(it.opname in ("STORE_SUBSCR", "DELETE_SUBSCR") for it in dis.Bytecode(code))
        for name in code.co_names
    )


class _ModuleSnapshot:
    """The attributes of a module, and the contents of the containers among them."""

    def __init__(self, module: Any) -> None:
        self._module, self._attributes = module, _get_attributes(module)
        self._tensors = {name: _find_tensors(it) for name, it in self._attributes.items()}
        self._containers: dict[str, list[tuple[Any, Any]]] = {
            name: [
                (value, dict(value) if isinstance(value, dict) else list(value))
                for value in _walk_values(attribute)
                if isinstance(value, _MUTABLE_TYPES)
            ]
            for name, attribute in self._attributes.items()
        }

    def _has_grown(self, name: str) -> bool:
        return any(len(it) > len(contents) for it, contents in self._containers.get(name, ()))

    def list_cache_names(self) -> set[str]:
        """Return the attributes of the module's caches, with their keys, lengths and flags."""
        attributes, module_type = _get_attributes(self._module), self._module.__class__
        names = attributes.keys() | self._attributes.keys()
        changed_names = {it for it in names if attributes.get(it) is not self._attributes.get(it)}
        tensor_names = {
            name
            for name in names
            if _find_tensors(attributes.get(name)).keys() != self._tensors.get(name, {}).keys()
        }
        assigned_names = names & _list_assigned_names(module_type)
        uses = _find_attribute_uses(module_type)
        if uses.has_computed_names and changed_names:
            return names
        filled_names = (names - changed_names) & uses.filled_names
        if not (
            tensor_names
            or assigned_names & changed_names
            or any(map(self._has_grown, filled_names))
        ):
            return set()
        # A container that other code has replaced is a setting.
        cache_names = assigned_names | ((names - changed_names) & _list_filled_names(module_type))
        # Any attribute may be the key of a tensor that unknown code has stored.
        if not tensor_names <= cache_names or any(
            _REFLECTION_NAMES.intersection(code.co_names) for code in _list_method_code(module_type)
        ):
            return names
        return cache_names

    def list_changed_flags(self) -> list[str]:
        return [
            name
            for name, value in _get_attributes(self._module).items()
            if isinstance(value, bool) and value is not self._attributes.get(name, False)
        ]

    def restore_attributes(self, names: set[str]) -> None:
        for name in names - self._attributes.keys():
            delattr(self._module, name)
        for name in names & self._attributes.keys():
            _set_attribute(self._module, name, self._attributes[name])
            for container, contents in self._containers[name]:
                container.clear()
                if isinstance(container, dict):
                    # A `ModelOutput` has no `update`.
                    for key, value in contents.items():
                        container[key] = value
                elif isinstance(container, list):
                    container.extend(contents)
                else:
                    container.update(contents)


class _WriteGuard(TorchDispatchMode):  # type: ignore[misc]
    """Calls `check_write` before an operator writes to a tensor."""

    def __init__(self, check_write: Callable[[Any], None]) -> None:
        super().__init__()
        self._check_write = check_write

    def __torch_dispatch__(
        self,
        function: Any,
        types: Any,
        arguments: Sequence[Any] = (),
        options: Mapping[str, Any] | None = None,
    ) -> Any:
        options = options or {}
        for index, parameter in enumerate(function._schema.arguments):
            if parameter.alias_info is not None and parameter.alias_info.is_write:
                value = arguments[index] if index < len(arguments) else options.get(parameter.name)
                for tensor in _find_tensors(value).values():
                    self._check_write(tensor)
        return function(*arguments, **options)


def _clear_method_caches(modules: Sequence[Any]) -> None:
    """Clear the results of `functools.lru_cache` and `functools.cached_property`."""

    @functools.cache
    def list_property_names(module_type: Any) -> list[str]:
        members = (member for owner in module_type.__mro__ for member in vars(owner).items())
        return [name for name, member in members if isinstance(member, functools.cached_property)]

    owners = {owner for module in modules for owner in module.__class__.__mro__}
    members = (member for owner in [*owners, *modules] for member in vars(owner).values())
    for wrapper in _walk_wrappers(members):
        if isinstance(wrapper, functools._lru_cache_wrapper):
            wrapper.cache_clear()
    for module in modules:
        for name in list_property_names(module.__class__):
            vars(module).pop(name, None)


def _list_python_modules(model: Any) -> dict[str, Any]:
    """Omit the TorchScript modules, which keep their attributes outside Python."""
    modules = model.named_modules()
    return {name: it for name, it in modules if not isinstance(it, torch.jit.ScriptModule)}


def _create_skeleton(model: Any) -> dict[str, Any]:
    """Return the modules that the constructor of the transformers model creates, without memory."""
    # A subclass may need other arguments.
    with suppress(Exception), torch.device("meta"):
        return dict(type(model)(copy.deepcopy(model.config)).named_modules())
    return {}


def _has_computed_data(value: Any) -> bool:
    if isinstance(value, (tuple, *_MUTABLE_TYPES)):
        return any(map(_has_computed_data, value.values() if isinstance(value, dict) else value))
    return not isinstance(value, _KEY_TYPES)


def _clear_lazy_attributes(path: str, module: Any, previous_attributes: Mapping[str, Any]) -> None:
    """Handle the values that `forward` stores and reads, and that the constructor does not compute.

    A server may have set such a value, so it is discarded only if an earlier follower saw it unset.
    One that differs from `previous_attributes` was rebuilt by `train()`.
    """
    uses, attributes = _find_attribute_uses(module.__class__), _get_attributes(module)
    if not (names := (uses.stored_values.keys() | uses.filled_names) & attributes.keys()):
        return
    initial_values = _find_attribute_uses(module.__class__, "__init__").stored_values
    names = {it for it in names if COMPUTED_VALUE not in initial_values.get(it, ())}
    cache_names = [
        name
        for name in sorted(names & uses.read_names)
        if attributes[name] is previous_attributes.get(name)
        and _has_computed_data(attributes[name])
        and not _has_computed_data(initial_values.get(name, ()))
    ]
    if cache_names and module not in _followed_modules:
        name = f"{path}.{cache_names[0]}".removeprefix(".")
        raise create_refusal(
            f"{name} has a value that forward may have computed from an earlier version; "
            "call follow_model before the first request"
        )
    for name in names if cache_names else ():
        if name in initial_values:
            _set_attribute(module, name, copy.deepcopy(initial_values[name][-1]))
        else:
            delattr(module, name)


def _clear_initial_caches(model: Any, previous_attributes: Mapping[int, Mapping[str, Any]]) -> None:
    """Discard the tensors that requests before `follow_model` have stored, or refuse `model`.

    In a transformers model, they are in attributes that the constructor leaves `None` or empty.
    `previous_attributes` has those of each module, by its id, before the calls of `train()`.
    """
    create_skeleton, checked_ids = functools.cache(_create_skeleton), set()
    owners = [it for it in model.modules() if hasattr(type(it), "base_model_prefix")]
    for owner in owners:
        for path, module in _list_python_modules(owner).items():
            attributes = _get_attributes(module)
            if not _find_tensors(attributes) or path not in (skeleton := create_skeleton(owner)):
                continue
            checked_ids.add(id(module))
            initial_values = _get_attributes(skeleton[path])
            names = [it for it in attributes if _is_unset(initial_values.get(it, False))]
            if _find_tensors([attributes[name] for name in names]):
                for name in names:
                    _set_attribute(module, name, initial_values[name])
    modules = _list_python_modules(model)
    for path, module in modules.items():
        if id(module) not in checked_ids and not type(module).__module__.startswith(
            "transformers."
        ):
            _clear_lazy_attributes(path, module, previous_attributes.get(id(module), {}))
    _followed_modules.update(modules.values())


class DerivedState:
    """The state of `model` outside its state dict. No request may run during a method's call.

    `check_write` raises an error for a tensor that only an update may write.
    """

    def __init__(self, model: Any, check_write: Callable[[Any], None]) -> None:
        self._model, self._check_write = model, check_write
        self.check_managers()
        modules = _list_python_modules(model).values()
        previous_attributes = {id(module): _get_attributes(module) for module in modules}
        self._clear_declared_caches()
        _clear_initial_caches(model, previous_attributes)
        # That may have discarded a cache that `eval()` builds.
        self._clear_declared_caches()
        self._snapshots = {
            name: _ModuleSnapshot(module) for name, module in _list_python_modules(model).items()
        }

    def check_managers(self) -> None:
        if has_unpausable_manager(list(self._model.modules())):
            raise create_refusal(
                "this release of transformers cannot pause a running continuous batching manager; "
                "stop the manager inside hold_version"
            )

    def _clear_declared_caches(self) -> None:
        """Repeat the change to evaluation mode, at which modules discard or rebuild caches."""
        modules = list(_list_python_modules(self._model).values())
        _clear_method_caches(modules)
        if not clear_prefix_caches(modules):
            raise create_refusal("a continuous batching manager runs requests outside hold_version")
        modes = [(module, module.training) for module in self._model.modules()]
        try:
            with torch.inference_mode(False), torch.no_grad(), _WriteGuard(self._check_write):
                for module in modules:
                    if not module.training and type(module).train is not torch.nn.Module.train:
                        module.train(True)
                        module.train(False)
        finally:
            for module, is_training in modes:
                module.training = is_training

    def list_changed_flags(self, tensor_name: str) -> list[str]:
        """Return the boolean attributes that have changed in the modules around a tensor."""
        parts = tensor_name.split(".")
        paths = [parts[:length] for length in range(len(parts))]
        return [
            ".".join([*path, name])
            for path in paths
            if (snapshot := self._snapshots.get(".".join(path)))
            for name in snapshot.list_changed_flags()
        ]

    def reset_caches(self) -> None:
        """Discard what the modules have stored since the start, and the declared caches."""
        # Modules may share a container, so all are compared before one is restored.
        for snapshot, names in [(it, it.list_cache_names()) for it in self._snapshots.values()]:
            snapshot.restore_attributes(names)
        self._clear_declared_caches()
