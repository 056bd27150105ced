import logging
import os
import warnings
from collections.abc import Callable, Generator, Mapping, Sequence
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Literal, TypeAlias

from mergemesh._command import format_arguments, stream_command
from mergemesh._errors import ClientError, InvalidInputError, UnavailableError
from mergemesh._model_follower import ModelFollower
from mergemesh._push_target import PushTarget
from mergemesh._results import (
    Activation,
    Annotations,
    AuditEntry,
    Blame,
    Channel,
    Contribution,
    FleetStatus,
    Fork,
    LogEntry,
    NodeStatus,
    Pin,
    PinInfo,
    Policy,
    Pool,
    PoolInfo,
    Promotion,
    PulledModel,
    PushResult,
    RestoredPool,
    Retraction,
    Revocation,
    Rollback,
    TeamResult,
    Version,
    VersionDiff,
    VersionEvent,
)
from mergemesh._state_dict import PeftModel, StrPath, Tensors, provide_path

WaitScope: TypeAlias = Literal["node", "fleet"]
Strategy: TypeAlias = Literal["average", "task_arithmetic", "ties", "dare_linear", "dare_ties"]
PolicyRule: TypeAlias = Literal[
    "writers",
    "promoters",
    "block",
    "max_weight",
    "max_live",
    "max_norm",
    "max_rate",
    "require",
    "require_stage",
    "freeze",
]

_AUDIT_PAGE_LIMIT = 1000

_logger = logging.getLogger("mergemesh")


def _join_teams(teams: str | Sequence[str] | None) -> str | None:
    return teams if teams is None or isinstance(teams, str) else ",".join(teams)


def _format_boolean(value: bool | None) -> str | None:
    return None if value is None else str(value).lower()


def _join_ids(ids: str | Sequence[str] | None) -> str | None:
    """Return `None` also for an empty sequence, since the binary has no flag value for it."""
    return ids if ids is None or isinstance(ids, str) else ",".join(ids) or None


def _list_requirements(require: str | Sequence[str]) -> list[str]:
    return [require] if isinstance(require, str) else list(require)


def _format_time(time: datetime | None) -> str | None:
    return None if time is None else time.astimezone(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def _format_seconds(seconds: float | None) -> str | None:
    return None if seconds is None else f"{round(seconds * 1000)}ms"


def _parse_pulled_model(result: Mapping[str, Any]) -> PulledModel:
    pulled = PulledModel.from_json({"retracted": [], **result, "path": Path(result["output"])})
    if pulled.retracted:
        ids = ", ".join(pulled.retracted)
        message = f"version {pulled.set_digest} has retracted contributions: {ids}"
        warnings.warn(message, stacklevel=3)
    return pulled


class Client:
    """A client of a fleet. Every call fails over between `url`'s nodes. It is thread-safe.

    An argument that is `None` comes from its environment variable: `MERGEMESH_URL`,
    `MERGEMESH_TOKEN`, `MERGEMESH_CA_FILE` or `MERGEMESH_RETRY_TIMEOUT`. Every write takes a
    `message`, which `list_writes` shows.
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
            "MERGEMESH_RETRY_TIMEOUT": _format_seconds(retry_timeout_seconds),
        }
        self._environment = {key: value for key, value in environment.items() if value is not None}

    def _run_command(self, command: str, /, *operands: object, **options: object) -> dict[str, Any]:
        arguments = format_arguments(command, operands, options)
        # A push may wait for minutes while its team is throttled.
        (result,) = stream_command(arguments, self._environment, logs_warnings=command == "push")
        return result

    def create_pool(
        self,
        pool: str,
        base: Tensors,
        *,
        strategy: Strategy,
        density: float | None = None,
        lambda_: float | None = None,
        normalize: bool | None = None,
        mask: Literal["auto", "redraw", "rotate"] | None = None,
        rounding: Literal["stochastic", "nearest"] | None = None,
        message: str | None = None,
    ) -> Pool:
        """Create `pool` from a file, a model directory or a state dict. Needs the admin role."""
        options = {
            "strategy": strategy,
            "density": density,
            "lambda": lambda_,
            "normalize": _format_boolean(normalize),
            "mask": mask,
            "rounding": rounding,
        }
        with provide_path(base) as path:
            return Pool.from_json(
                self._run_command("pool create", pool, base=path, message=message, **options)
            )

    def fork_pool(
        self,
        pool: str,
        new_pool: str,
        *,
        version: str | None = None,
        fold: bool = False,
        base: str | os.PathLike[str] | None = None,
        base_pool: str | None = None,
        independent_base: bool = False,
        strategy: Strategy | None = None,
        density: float | None = None,
        lambda_: float | None = None,
        normalize: bool | None = None,
        mask: Literal["auto", "redraw", "rotate"] | None = None,
        rounding: Literal["stochastic", "nearest"] | None = None,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        message: str | None = None,
    ) -> Fork:
        """Create `new_pool` with the contributions of `version` (default latest). Needs admin.

        With `fold`, the version's model is instead the base of a pool without contributions. With
        the path `base`, or with `base_pool`, the contributions are carried onto that base.
        `independent_base` declares that it was not trained from them, although it resembles them.

        With `strategy`, the other parameters have their defaults. Without it, they have the values
        of `pool`.
        """
        result = self._run_command(
            "pool fork",
            pool,
            new_pool,
            version=version,
            fold=fold,
            base=base,
            base_pool=base_pool,
            independent_base=independent_base,
            strategy=strategy,
            density=density,
            normalize=_format_boolean(normalize),
            mask=mask,
            rounding=rounding,
            wait=wait,
            wait_timeout=_format_seconds(wait_timeout_seconds),
            allow_unreachable=allow_unreachable,
            message=message,
            **{"lambda": lambda_},
        )
        return Fork.from_json(result)

    def get_policy(self, pool: str) -> Policy:
        return Policy.from_json(self._run_command("pool policy", pool))

    def set_policy(
        self,
        pool: str,
        *,
        writers: str | Sequence[str] | None = None,
        promoters: str | Sequence[str] | None = None,
        block: str | Sequence[str] | None = None,
        max_weight: float | None = None,
        max_live: int | None = None,
        max_norm: float | None = None,
        max_rate: int | str | None = None,
        require: str | Sequence[str] | None = None,
        require_stage: bool | None = None,
        freeze: bool | None = None,
        unset: Sequence[PolicyRule] = (),
        message: str | None = None,
    ) -> Policy:
        """Replace the given rules, remove those in `unset`, and keep the others. Needs admin."""
        switches = {"require_stage": require_stage, "freeze": freeze}
        removed = [*unset, *(rule for rule, value in switches.items() if value is False)]
        if require is not None and not require:
            removed.append("require")
        result = self._run_command(
            "pool policy",
            pool,
            writers=_join_teams(writers),
            promoters=_join_teams(promoters),
            block=_join_teams(block),
            max_weight=max_weight,
            max_live=max_live,
            max_norm=max_norm,
            max_rate=max_rate,
            require=_list_requirements(require or ()),
            unset=",".join(removed).replace("_", "-") or None,
            message=message,
            **switches,
        )
        return Policy.from_json(result)

    def get_pool(self, pool: str) -> PoolInfo:
        return PoolInfo.from_json(self._run_command("pool show", pool))

    def list_pools(self, *, deleted: bool = False) -> list[PoolInfo]:
        """Return the existing pools or, with `deleted`, those that can be restored or purged."""
        entries = self._run_command("pool list", deleted=deleted)["pools"]
        return [PoolInfo.from_json(entry) for entry in entries]

    def delete_pool(self, pool: str, *, purge: bool = False, message: str | None = None) -> None:
        """Delete `pool` until `restore_pool` or, with `purge`, for good. Needs the admin role."""
        self._run_command("pool delete", pool, purge=purge, message=message)

    def restore_pool(
        self, pool: str, *, allow_missing: bool = False, message: str | None = None
    ) -> RestoredPool:
        """Bring back a deleted pool. Needs the admin role.

        If some of its bytes are gone, it raises `VersionGoneError` unless `allow_missing` is true.
        """
        result = self._run_command(
            "pool restore", pool, allow_missing=allow_missing, message=message
        )
        return RestoredPool.from_json(result)

    def push(
        self,
        pool: str,
        tensors: Tensors | PeftModel,
        *,
        checkpoint: bool = False,
        base: str | os.PathLike[str] | None = None,
        parent: StrPath | None = None,
        weight: float | None = None,
        label: str | None = None,
        slot: str | None = None,
        replaces: str | None = None,
        stage: bool = False,
        resubmit: bool = False,
        no_reactivate: bool = False,
        force: bool = False,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        message: str | None = None,
    ) -> PushResult:
        """Add a delta or a LoRA adapter or, with `checkpoint`, a fine-tuned model minus the base.

        It returns once the contribution is durable on 3 nodes and, with `wait`, once the node or
        the whole fleet serves it. It becomes the only live contribution of the team's `slot`, or of
        the slot of the contribution id `replaces`. With `stage`, it is inactive until `activate`.
        With `no_reactivate`, it fails if the pool has that contribution as inactive or replaced.
        `base` is the path of a local copy of the pool's base, which saves downloading it.
        `parent` is the version that the training started from: "base", a set digest, a pin, or
        "PATH@DIGEST" for a pulled copy. A channel or a path alone must be the version in the
        input's config, which a state dict and an adapter's saved modules lack.
        """
        with provide_path(tensors, PushTarget(self, pool, parent, base)) as path:
            result = self._run_command(
                "push",
                pool,
                path,
                checkpoint=checkpoint,
                base=None if base is None else os.fspath(base),
                parent=None if parent is None else os.fspath(parent),
                weight=weight,
                label=label,
                slot=slot,
                replaces=replaces,
                stage=stage,
                resubmit=resubmit,
                no_reactivate=no_reactivate,
                force=force,
                wait=wait,
                wait_timeout=_format_seconds(wait_timeout_seconds),
                allow_unreachable=allow_unreachable,
                message=message,
            )
        pushed = PushResult.from_json(result)
        for difference in pushed.file_differences:
            warning = f"the pool does not adopt {difference.file}: {difference.description}"
            warnings.warn(warning, stacklevel=2)
        if names := pushed.missing_tensors:
            warning = f"the input lacks {len(names)} tensors, whose delta is zero: {names[:8]}"
            warnings.warn(warning, stacklevel=2)
        return pushed

    def retract(
        self,
        pool: str,
        contribution_id: str,
        *,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        conflict_id: str | None = None,
        update_channels: bool = False,
        message: str | None = None,
    ) -> Retraction:
        """Remove a contribution. It returns once the retraction is durable on 3 nodes.

        With `update_channels`, each channel that has it moves to the same version without it.
        If a channel cannot move, `IncompleteError` names it, and those that have moved.
        """
        result = self._run_command(
            "retract",
            pool,
            contribution_id,
            wait=wait,
            wait_timeout=_format_seconds(wait_timeout_seconds),
            allow_unreachable=allow_unreachable,
            conflict_id=conflict_id,
            update_channels=update_channels,
            message=message,
        )
        return Retraction.from_json(result)

    def retract_team(
        self,
        pool: str,
        team: str,
        *,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        update_channels: bool = False,
        message: str | None = None,
    ) -> TeamResult:
        """Retract in one write every contribution that only `team` has pushed."""
        result = self._run_command(
            "retract",
            pool,
            team=team,
            update_channels=update_channels,
            wait=wait,
            wait_timeout=_format_seconds(wait_timeout_seconds),
            allow_unreachable=allow_unreachable,
            message=message,
        )
        return TeamResult.from_json(result)

    def deactivate_team(
        self,
        pool: str,
        team: str,
        *,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        message: str | None = None,
    ) -> TeamResult:
        """Deactivate in one write every live contribution that only `team` has pushed."""
        result = self._run_command(
            "deactivate",
            pool,
            team=team,
            wait=wait,
            wait_timeout=_format_seconds(wait_timeout_seconds),
            allow_unreachable=allow_unreachable,
            message=message,
        )
        return TeamResult.from_json(result)

    def activate(
        self,
        pool: str,
        contribution_id: str,
        *,
        weight: float | None = None,
        resubmit: bool = False,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        message: str | None = None,
    ) -> Activation:
        """Make an inactive or replaced contribution live, or change a live one's `weight`.

        With `resubmit`, bring back a retracted one that is listed as a conflict, under a new id.
        """
        result = self._run_command(
            "activate",
            pool,
            contribution_id,
            weight=weight,
            resubmit=resubmit,
            wait=wait,
            wait_timeout=_format_seconds(wait_timeout_seconds),
            allow_unreachable=allow_unreachable,
            message=message,
        )
        return Activation.from_json(result)

    def deactivate(
        self,
        pool: str,
        contribution_id: str,
        *,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        message: str | None = None,
    ) -> Activation:
        """Take a contribution out of the model, and keep it until it is retracted."""
        result = self._run_command(
            "deactivate",
            pool,
            contribution_id,
            wait=wait,
            wait_timeout=_format_seconds(wait_timeout_seconds),
            allow_unreachable=allow_unreachable,
            message=message,
        )
        return Activation.from_json(result)

    def rollback(
        self,
        pool: str,
        version: str,
        *,
        wait: WaitScope | None = None,
        wait_timeout_seconds: float | None = None,
        allow_unreachable: bool = False,
        message: str | None = None,
    ) -> Rollback:
        """Make the live set that of `version`: a digest, pin or channel. Needs the admin role."""
        return Rollback.from_json(
            self._run_command(
                "rollback",
                pool,
                version,
                wait=wait,
                wait_timeout=_format_seconds(wait_timeout_seconds),
                allow_unreachable=allow_unreachable,
                message=message,
            )
        )

    def pull(
        self,
        pool: str,
        output: StrPath,
        *,
        version: str | None = None,
        lockfile: StrPath | None = None,
        includes: str | None = None,
        excludes: str | None = None,
        with_: str | Sequence[str] | None = None,
        without: str | Sequence[str] | None = None,
        weights: Mapping[str, float] | None = None,
        recipe: Mapping[str, str | float | bool] | None = None,
        card: bool = False,
    ) -> PulledModel:
        """Download `version` (a set digest, a pin or a channel; default latest), and verify it.

        `output` is a file if it ends in `.safetensors`, and otherwise a model directory.
        An existing `lockfile` selects the version unless another argument does; else it is written.
        `with_` and `without` are contribution ids to add to the version and to remove from it.
        `weights` maps contribution ids to other weights. `card` adds README.md to a directory.
        `recipe` derives the set under other parameters, such as `{"strategy": "average"}`.
        """
        with_ids, without_ids = _join_ids(with_), _join_ids(without)
        has_selector = any([version, includes, excludes, with_ids, without_ids, weights, recipe])
        if not has_selector and lockfile is not None and Path(lockfile).exists():
            collections = {"with_": with_, "without": without, "weights": weights, "recipe": recipe}
            for name, value in collections.items():
                if value is not None:
                    message = (
                        f"{name} is empty, so the version is ambiguous; pass None for that of "
                        f"{os.fspath(lockfile)}, or version='latest' to replace that lockfile"
                    )
                    raise InvalidInputError("invalid_parameter", message)
        result = self._run_command(
            "pull",
            pool,
            output=os.fspath(output),
            version=version,
            lockfile=None if lockfile is None else os.fspath(lockfile),
            includes=includes,
            excludes=excludes,
            weight=[f"{id_}={float(weight)}" for id_, weight in (weights or {}).items()],
            card=card,
            **{"with": with_ids, "without": without_ids},
            **{name: str(value).lower() for name, value in (recipe or {}).items()},
        )
        return _parse_pulled_model(result)

    def blame(
        self,
        pool: str,
        score: Callable[[Path], float],
        *,
        version: str | None = None,
        by: Literal["contribution", "team"] = "contribution",
        higher_is_better: bool = False,
        work_directory: StrPath | None = None,
    ) -> Blame:
        """Rank the contributions or teams of `version` by the score of the model without each.

        `score` gets a model directory, which it must not change and which is deleted afterwards.
        Progress goes to the `mergemesh` logger, at the level INFO.
        """
        options = {
            "version": version,
            "by": by,
            "higher_is_better": higher_is_better,
            "work_directory": None if work_directory is None else os.fspath(work_directory),
            "print_models": True,
            # This command gets each score from `stream_command`.
            "exec": 'read line && echo "$line"',
        }
        arguments = format_arguments("blame", [pool], options)
        with closing(stream_command(arguments, self._environment, acknowledges=True)) as results:
            result = next(results)
            while "ranking" not in result:
                value = float(score(Path(result["directory"])))
                _logger.info("blame [%d/%d]: %s", result["index"] + 1, result["count"], value)
                result = results.send(repr(value))
        return Blame.from_json(result)

    def follow(
        self,
        pool: str,
        output: StrPath,
        *,
        channel: str | None = None,
        lockfile: StrPath | None = None,
    ) -> Generator[PulledModel, None, None]:
        """Keep `output` at the latest version, or at `channel`'s, and yield after each update.

        The output does not change until the next item is requested. Versions that were superseded
        meanwhile are skipped.
        """
        options = {
            "output": os.fspath(output),
            "version": channel,
            "lockfile": None if lockfile is None else os.fspath(lockfile),
            "follow": True,
            # The binary waits for this command, which waits for a line from `stream_command`.
            "exec": "read line",
        }
        arguments = format_arguments("pull", [pool], options)
        results = stream_command(
            arguments, self._environment, acknowledges=True, logs_warnings=True
        )
        with closing(results):
            for result in results:
                yield _parse_pulled_model(result)
        # A follower exits with status 0 on SIGINT or SIGTERM, which the caller may not have seen.
        raise ClientError("client_error", f"a signal has stopped the follower of pool {pool!r}")

    def follow_model(self, pool: str, model: Any, *, channel: str | None = None) -> ModelFollower:
        """Keep the tensors of the torch module `model` at the latest version, or at `channel`'s.

        Returns once `model` is that version. Run each request inside the result's `hold_version`.
        """
        return ModelFollower(self._environment, pool, model, channel)

    def pin(
        self,
        pool: str,
        name: str,
        *,
        version: str | None = None,
        repin: bool = False,
        message: str | None = None,
    ) -> Pin:
        """Keep the bytes of `version` (default latest) under `name`, despite later retractions."""
        return Pin.from_json(
            self._run_command("pin", pool, name, version=version, repin=repin, message=message)
        )

    def unpin(
        self, pool: str, name: str, *, version: str | None = None, message: str | None = None
    ) -> None:
        """Remove a pin. Needs the admin role, and `version` if several were pinned as `name`."""
        self._run_command("unpin", pool, name, version=version, message=message)

    def list_pins(self, pool: str) -> list[PinInfo]:
        return [PinInfo.from_json(entry) for entry in self._run_command("pins", pool)["pins"]]

    def promote(
        self,
        pool: str,
        name: str,
        *,
        version: str | None = None,
        previous: bool = False,
        without: str | Sequence[str] | None = None,
        expect: str | None = None,
        require: str | Sequence[str] = (),
        message: str | None = None,
    ) -> Promotion:
        """Move the channel `name` to `version` (default latest), or back to its `previous` one.

        `without` are contribution ids to remove from `version`, by default from the channel's own.
        It raises `ConflictError` if `expect` is given and the channel has another version, and for
        `previous` without `expect` if the last move already went back. It also does unless the
        version's annotations meet `require`, such as `"loss<=3.4"`.
        """
        without_ids = _join_ids(without)
        if without is not None and without_ids is None and version is None and not previous:
            version = name
        result = self._run_command(
            "promote",
            pool,
            name,
            version=version,
            previous=previous,
            without=without_ids,
            expect=expect,
            require=_list_requirements(require),
            message=message,
        )
        return Promotion.from_json(result)

    def annotate(
        self,
        pool: str,
        version: str,
        values: Mapping[str, float | str],
        *,
        message: str | None = None,
    ) -> Annotations:
        """Attach `values` to `version`, whose other keys stay. Give the evaluated set digest."""
        for key in values:
            if "=" in key:
                raise InvalidInputError("invalid_parameter", f"a key must not have '=': {key!r}")
        # A tensor of one element is a number to `float`, but not to `str`.
        pairs = [
            f"{key}={value if isinstance(value, str | int) else float(value)}"
            for key, value in values.items()
        ]
        result = self._run_command("annotate", pool, version, *pairs, message=message)
        return Annotations.from_json(result)

    def get_annotations(self, pool: str, version: str = "latest") -> Annotations:
        return Annotations.from_json(self._run_command("annotate", pool, version))

    def list_channels(self, pool: str) -> list[Channel]:
        entries = self._run_command("channels", pool)["channels"]
        return [Channel.from_json(entry) for entry in entries]

    def list_versions(
        self, pool: str, *, limit: int | None = None, before: int | None = None
    ) -> list[LogEntry]:
        """Return the versions that one node has published, latest first."""
        entries = self._run_command("log", pool, limit=limit, before=before)["versions"]
        return [LogEntry.from_json(entry) for entry in entries]

    def list_annotated_versions(self, pool: str, *, limit: int | None = None) -> list[Annotations]:
        """Return the versions that have annotations, from any node, latest first."""
        entries = self._run_command("log", pool, annotated=True, limit=limit)["versions"]
        return [Annotations.from_json(entry) for entry in entries]

    def list_writes(
        self,
        pool: str | None,
        *,
        action: str | None = None,
        team: str | None = None,
        subject: str | None = None,
        channel: str | None = None,
        contribution: str | None = None,
        version: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> Generator[AuditEntry, None, None]:
        """Yield the writes of `pool` that match every filter, latest first, page by page.

        With `None`, yield the revocations and the changes of the fleet, which needs admin.
        """
        cursor = None
        while True:
            page = self._run_command(
                "audit",
                *([] if pool is None else [pool]),
                fleet=pool is None,
                action=action,
                team=team,
                subject=subject,
                channel=channel,
                contribution=contribution,
                version=version,
                since=_format_time(since),
                until=_format_time(until),
                limit=_AUDIT_PAGE_LIMIT,
                cursor=cursor,
            )
            yield from map(AuditEntry.from_json, page["writes"])
            if (cursor := page["next_cursor"]) is None:
                return

    def diff(self, pool: str, from_version: str, to_version: str = "latest") -> VersionDiff:
        return VersionDiff.from_json(self._run_command("diff", pool, from_version, to_version))

    def list_contributions(
        self,
        pool: str,
        *,
        sort: Literal["id", "norm"] = "id",
        all: bool = False,
        team: str | None = None,
        slot: str | None = None,
        state: Literal["pending", "live", "inactive", "replaced", "retracted"] | None = None,
        since: datetime | None = None,
    ) -> list[Contribution]:
        """Return the contributions in the order of their ids, or with the highest norm first.

        Without `all` or `since`, it omits the replaced and retracted ones from before the latest
        1,000 pushes.
        """
        time = since and since.astimezone(UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")
        entries = self._run_command(
            "list", pool, sort=sort, all=all, team=team, slot=slot, state=state, since=time
        )["contributions"]
        return [Contribution.from_json(entry) for entry in entries]

    def get_version(self, pool: str) -> Version:
        """Return the version that the first available node serves."""
        version = self._run_command("pool show", pool)["version"]
        if version is None:
            raise UnavailableError("catching_up", f"no node serves pool {pool!r} yet")
        return Version.from_json(version)

    def watch(
        self, pool: str, *, channel: str | None = None
    ) -> Generator[VersionEvent, None, None]:
        """Yield the served version, or `channel`'s, and each new one, until it is closed."""
        arguments = format_arguments("watch", [pool], {"channel": channel})
        with closing(stream_command(arguments, self._environment)) as events:
            yield from map(VersionEvent.from_json, events)

    def get_status(self) -> NodeStatus:
        """Return the status of the first available node."""
        return NodeStatus.from_json(self._run_command("status"))

    def get_fleet_status(self) -> FleetStatus:
        return FleetStatus.from_json(self._run_command("status", fleet=True))

    def remove_members(self, *node_ids: str, message: str | None = None) -> None:
        """State that nodes have stopped, so that waits and starts omit them. Needs admin."""
        self._run_command("fleet remove", *node_ids, message=message)

    def revoke_token(self, token_id: str, *, message: str | None = None) -> None:
        """Revoke one token permanently, on every node. Needs the admin role."""
        self._run_command("token revoke", token_id, message=message)

    def revoke_team_tokens(
        self, team: str, *, issued_before: datetime | None = None, message: str | None = None
    ) -> None:
        """Revoke the tokens that `team` got before `issued_before` (default now). Needs admin."""
        time = _format_time(issued_before)
        self._run_command("token revoke", team=team, issued_before=time, message=message)

    def list_revocations(self) -> list[Revocation]:
        entries = self._run_command("token revocations")["revocations"]
        return [Revocation.from_json(entry) for entry in entries]
