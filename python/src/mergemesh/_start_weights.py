"""Verifies the parent of a new training run against the weights that the run starts from."""

from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary

from mergemesh._changed_tensors import PushTarget, compare_weights, provide_config_directory
from mergemesh._errors import InvalidInputError, MergemeshError, NotFoundError, VersionGoneError
from mergemesh._parent import (
    DIGEST_PATTERN,
    PARENT_FILE_NAME,
    _find_digest,
    get_version_mark,
    replace_version_mark,
)
from mergemesh._peft import find_adapted_model, get_base_model
from mergemesh._pretrained import (
    DIGEST_PREFIX_PATTERN,
    find_source_directory,
    format_config,
    is_hub_snapshot,
    is_pool_snapshot,
    list_source_directories,
    list_weight_files,
    read_set_digest,
)

# A commit of the Hub protocol starts with this many characters of its set digest.
_COMMIT_PREFIX_LENGTH = 16

# A later `train()` call finds other weights, and not every model has a version mark.
_verified_versions: WeakKeyDictionary[Any, str] = WeakKeyDictionary()
# The parent that an earlier `train()` call has replaced, since the weights were another model's.
_refuted_digests: WeakKeyDictionary[Any, str | None] = WeakKeyDictionary()


def find_loaded_model(model: Any) -> Any:
    """Return the adapted or pretrained model inside `model`, preferring one that is trained."""
    if (adapted_model := find_adapted_model(model)) is not None:
        return adapted_model
    modules = [
        it for it in model.modules() if getattr(getattr(it, "config", None), "_name_or_path", None)
    ]
    trained = (it for it in modules if any(value.requires_grad for value in it.parameters()))
    return next(trained, modules[0] if modules else model)


@dataclass
class WrappedVersion:
    """A pulled version inside a module, whose checkpoints lack that version's config."""

    target: PushTarget
    mark: str
    config: str
    is_in_pool: bool | None = None
    """Whether the pool knows `mark`, or `None` until a node has answered."""

    def query_pool(self) -> None:
        if self.is_in_pool is None:
            with suppress(MergemeshError):
                try:
                    self.target.client.diff(self.target.pool, self.mark, self.mark)
                    self.is_in_pool = True
                except NotFoundError as error:
                    # The pool's base may be a wrapper of another pool's version.
                    self.is_in_pool = isinstance(error, VersionGoneError)

    def write_config(self, directory: Path) -> None:
        """Add the config, whose version mark tells `push` that the checkpoint needs a parent."""
        self.query_pool()
        if self.is_in_pool is not False and not (directory / "config.json").exists():
            (directory / "config.json").write_text(self.config, encoding="utf-8")


def find_wrapped_version(model: Any, target: PushTarget) -> WrappedVersion | None:
    loaded_model = find_loaded_model(model)
    if loaded_model is model or (mark := get_version_mark(loaded_model)) is None:
        return None
    if (config := format_config(loaded_model)) is None:
        return None
    version = WrappedVersion(target, mark, config)
    version.query_pool()
    return version


def _list_pool_snapshots(model: Any) -> list[Path]:
    """Return the cached revisions of the pool that `model` names, even if `main` is not cached."""
    from huggingface_hub.constants import HF_HUB_CACHE

    name = str(getattr(getattr(model, "config", None), "_name_or_path", ""))
    if not name.startswith("mergemesh/"):
        return []
    return sorted(Path(HF_HUB_CACHE, f"models--{name.replace('/', '--')}").glob("snapshots/*"))


def _list_source_versions(model: Any) -> dict[str, Path]:
    """Return the versions that `model` may have loaded, by set digest or by a prefix of it."""
    versions, model = {}, get_base_model(model)
    for path in list_source_directories(model) or _list_pool_snapshots(model):
        if (digest := read_set_digest(path)) is not None:
            versions[digest] = path
        elif is_pool_snapshot(path) and list_weight_files(path):
            # Shards have no digest in their metadata.
            versions[path.name[:_COMMIT_PREFIX_LENGTH]] = path
    return versions


def _is_recorded(digest: str, model: Any, sources: dict[str, Path]) -> bool:
    """Return whether a record that no later download replaces names `digest` for `model`."""
    records = [_verified_versions.get(get_base_model(model)), get_version_mark(model)]
    if (source := find_source_directory(get_base_model(model))) is not None:
        with suppress(OSError, ValueError):
            records.append((source / PARENT_FILE_NAME).read_text())
    if len(sources) == 1:
        records.extend(version for version, path in sources.items() if is_hub_snapshot(path))
    return any(record and digest.startswith(record) for record in records)


def _fetch_model(version: str | None, model: Any, target: PushTarget) -> Path | None:
    with suppress(MergemeshError), provide_config_directory(model) as directory:
        return target.fetch_start(directory, version)
    return None


def _resolve_digest(parent: Path | str, model: Any, target: PushTarget) -> str | None:
    digest = _find_digest(parent, target)
    if digest is None and isinstance(parent, str) and DIGEST_PREFIX_PATTERN.fullmatch(parent):
        path = _fetch_model(parent, model, target)
        return None if path is None else read_set_digest(path)
    return digest


def _accept_version(version: str, path: Path | None, model: Any) -> tuple[Path | str, str]:
    _verified_versions[get_base_model(model)] = version
    if DIGEST_PATTERN.fullmatch(version):
        replace_version_mark(model, version)
    return path or version, version


def verify_parent(
    parent: Path | str, model: Any, target: PushTarget
) -> tuple[Path | str | None, str | None]:
    """Return the parent whose weights `model` has, or `None` for the base, and its known version.

    Weights that equal no available model may be trained. `parent` then needs a record of the load,
    unless the caller has given its whole digest.
    """
    digest, sources = _resolve_digest(parent, model, target), _list_source_versions(model)
    parent_path = parent if isinstance(parent, Path) else None
    if digest is None and parent_path is not None:
        # Each push names what is wrong with this path.
        return parent, None
    other_sources = {key: it for key, it in sources.items() if not (digest or "").startswith(key)}
    base_model, is_equal = get_base_model(model), None
    if digest is not None:
        copies = (path for key, path in sources.items() if key not in other_sources)
        path = parent_path or next(copies, None) or _fetch_model(digest, model, target)
        if path is not None and (is_equal := compare_weights(model, path)):
            _refuted_digests.pop(base_model, None)
            return _accept_version(digest, parent_path, model)
    for version, path in other_sources.items():
        if compare_weights(model, path):
            _refuted_digests[base_model] = digest
            return _accept_version(version, path if read_set_digest(path) else None, model)
    if digest is None:
        return parent, None
    if is_equal is False:
        base_path = Path(target.base) if target.base else _fetch_model(None, model, target)
        if base_path is not None and compare_weights(model, base_path):
            _refuted_digests[base_model] = digest
            return None, None
    is_refuted = _refuted_digests.get(base_model) == digest
    if not is_refuted and _is_recorded(digest, model, sources):
        return _accept_version(digest, parent_path, model)
    is_contradicted = is_equal is False or (bool(sources) and sources == other_sources)
    if is_refuted or (is_contradicted and not DIGEST_PATTERN.fullmatch(str(target.parent))):
        mark = get_version_mark(model)
        message = (
            f"parent {target.parent} is version {digest}, but the model's weights do not confirm "
            f"it, and its config names {f'version {mark}' if mark else 'no version'}. Pass as "
            "parent the whole digest of the version that the training starts from, or no parent "
            "for the pool's base"
        )
        raise InvalidInputError("invalid_parameter", message)
    return parent, digest
