import os
import warnings
from collections.abc import Generator, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, Literal, TypeAlias

from mergemesh._command import format_arguments, stream_command
from mergemesh._errors import UnavailableError
from mergemesh._results import (
    Activation,
    Contribution,
    Pin,
    Pool,
    PoolInfo,
    PulledModel,
    PushResult,
    RestoredPool,
    Rollback,
    Version,
    VersionEvent,
)
from mergemesh._state_dict import PeftModel, StrPath, Tensors, provide_path

WaitScope: TypeAlias = Literal["node", "fleet"]


class Client:
    """A client of a fleet. Every call fails over between `url`'s nodes. It is thread-safe.

    An argument that is `None` comes from its environment variable: `MERGEMESH_URL`,
    `MERGEMESH_TOKEN`, `MERGEMESH_CA_FILE` or `MERGEMESH_RETRY_TIMEOUT`.
    """

    def __init__(
        self,
        url: str | Sequence[str] | None = None,
        token: str | None = None,
        *,
        ca_file: StrPath | None = None,
        retry_timeout_seconds: float | None = None,
    ) -> None:
        # Unlike a command line, the environment is not visible to other users.
        environment = {
            "MERGEMESH_URL": url if url is None or isinstance(url, str) else ",".join(url),
            "MERGEMESH_TOKEN": token,
            "MERGEMESH_CA_FILE": None if ca_file is None else os.fspath(ca_file),
        }
        if retry_timeout_seconds is not None:
            environment["MERGEMESH_RETRY_TIMEOUT"] = f"{round(retry_timeout_seconds * 1000)}ms"
        self._environment = {key: value for key, value in environment.items() if value is not None}

    def _run_command(self, command: str, /, *operands: object, **options: object) -> dict[str, Any]:
        (result,) = stream_command(format_arguments(command, operands, options), self._environment)
        return result

    def create_pool(
        self,
        pool: str,
        base: Tensors,
        *,
        strategy: Literal["average", "task_arithmetic", "ties", "dare_linear", "dare_ties"],
        density: float | None = None,
        lambda_: float | None = None,
        normalize: bool | None = None,
        mask: Literal["auto", "redraw", "rotate"] | None = None,
        rounding: Literal["stochastic", "nearest"] | None = None,
    ) -> Pool:
        """Create `pool` from a file, a model directory or a state dict. Needs the admin role."""
        options = {
            "strategy": strategy,
            "density": density,
            "lambda": lambda_,
            "normalize": None if normalize is None else str(normalize).lower(),
            "mask": mask,
            "rounding": rounding,
        }
        with provide_path(base) as path:
            return Pool.from_json(self._run_command("pool create", pool, base=path, **options))

    def get_pool(self, pool: str) -> PoolInfo:
        return PoolInfo.from_json(self._run_command("pool show", pool))

    def list_pools(self, *, deleted: bool = False) -> list[PoolInfo]:
        """Return the existing pools or, with `deleted`, those that can be restored or purged."""
        entries = self._run_command("pool list", deleted=deleted)["pools"]
        return [PoolInfo.from_json(entry) for entry in entries]

    def delete_pool(self, pool: str, *, purge: bool = False) -> None:
        """Delete `pool` until `restore_pool` or, with `purge`, for good. Needs the admin role."""
        self._run_command("pool delete", pool, purge=purge)

    def restore_pool(self, pool: str, *, allow_missing: bool = False) -> RestoredPool:
        """Bring back a deleted pool. Needs the admin role.

        If some of its bytes are gone, it raises `VersionGoneError` unless `allow_missing` is true.
        """
        result = self._run_command("pool restore", pool, allow_missing=allow_missing)
        return RestoredPool.from_json(result)

    def push(
        self,
        pool: str,
        tensors: Tensors | PeftModel,
        *,
        checkpoint: bool = False,
        weight: float | None = None,
        label: str | None = None,
        slot: str | None = None,
        replaces: str | None = None,
        stage: bool = False,
        resubmit: bool = False,
        force: bool = False,
        wait: WaitScope | None = None,
    ) -> PushResult:
        """Add a delta or a LoRA adapter or, with `checkpoint`, a fine-tuned model minus the base.

        It returns once the contribution is durable on 3 nodes and, with `wait`, once the node or
        the whole fleet serves it. It becomes the only live contribution of the team's `slot`, or of
        the slot of the contribution id `replaces`. With `stage`, it is inactive until `activate`.
        """
        with provide_path(tensors) as path:
            result = self._run_command(
                "push",
                pool,
                path,
                checkpoint=checkpoint,
                weight=weight,
                label=label,
                slot=slot,
                replaces=replaces,
                stage=stage,
                resubmit=resubmit,
                force=force,
                wait=wait,
            )
        pushed = PushResult.from_json(result)
        for difference in pushed.file_differences:
            message = f"the pool does not adopt {difference.file}: {difference.description}"
            warnings.warn(message, stacklevel=2)
        return pushed

    def retract(self, pool: str, contribution_id: str, *, wait: WaitScope | None = None) -> None:
        """Remove a contribution. It returns once the retraction is durable on 3 nodes."""
        self._run_command("retract", pool, contribution_id, wait=wait)

    def activate(
        self,
        pool: str,
        contribution_id: str,
        *,
        weight: float | None = None,
        wait: WaitScope | None = None,
    ) -> Activation:
        """Make an inactive or replaced contribution live, or change a live one's `weight`."""
        result = self._run_command("activate", pool, contribution_id, weight=weight, wait=wait)
        return Activation.from_json(result)

    def deactivate(
        self, pool: str, contribution_id: str, *, wait: WaitScope | None = None
    ) -> Activation:
        """Take a contribution out of the model, and keep it until it is retracted."""
        result = self._run_command("deactivate", pool, contribution_id, wait=wait)
        return Activation.from_json(result)

    def rollback(self, pool: str, version: str, *, wait: WaitScope | None = None) -> Rollback:
        """Make the live set that of `version`: a digest, pin or channel. Needs the admin role."""
        return Rollback.from_json(self._run_command("rollback", pool, version, wait=wait))

    def pull(
        self,
        pool: str,
        output: StrPath,
        *,
        version: str | None = None,
        lockfile: StrPath | None = None,
    ) -> PulledModel:
        """Download `version` (a set digest or a pin; default latest), and verify its hash.

        `output` is a file if it ends in `.safetensors`, and otherwise a model directory.
        An existing `lockfile` selects the version unless `version` is given; else it is written.
        """
        result = self._run_command(
            "pull",
            pool,
            output=os.fspath(output),
            version=version,
            lockfile=None if lockfile is None else os.fspath(lockfile),
        )
        return PulledModel.from_json({**result, "path": Path(result["output"])})

    def pin(self, pool: str, name: str, *, version: str | None = None) -> Pin:
        """Keep the bytes of `version` (default latest) under `name`, despite later retractions."""
        return Pin.from_json(self._run_command("pin", pool, name, version=version))

    def list_contributions(self, pool: str) -> list[Contribution]:
        entries = self._run_command("list", pool)["contributions"]
        return [Contribution.from_json(entry) for entry in entries]

    def get_version(self, pool: str) -> Version:
        """Return the version that the first available node serves."""
        version = self._run_command("pool show", pool)["version"]
        if version is None:
            raise UnavailableError("catching_up", f"no node serves pool {pool!r} yet")
        return Version.from_json(version)

    def watch(self, pool: str) -> Generator[VersionEvent, None, None]:
        """Yield the served version and then each new one, until the generator is closed."""
        arguments = format_arguments("watch", [pool], {})
        with closing(stream_command(arguments, self._environment)) as events:
            yield from map(VersionEvent.from_json, events)
