"""Reads from a module's source code which attributes of `self` its methods store and read."""

import ast
import inspect
import textwrap
import tokenize
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from types import CodeType
from typing import Any

INSERTION_METHODS = frozenset({"add", "append", "extend", "insert", "setdefault", "update"})
COMPUTED_VALUE = object()
"""Stands for a stored value that is no literal."""
_EMPTY_VALUES: dict[str, Any] = {"dict()": {}, "list()": [], "set()": set()}


def _get_attribute_name(node: ast.AST) -> str | None:
    match node:
        case ast.Attribute(value=ast.Name(id="self"), attr=name):
            return name
        case ast.Call(
            func=ast.Name(id="getattr" | "hasattr"),
            args=[ast.Name(id="self"), ast.Constant(value=str(name)), *_],
        ):
            return name
    return None


def _list_read_names(root: ast.AST) -> set[str]:
    nodes = (it for it in ast.walk(root) if not isinstance(getattr(it, "ctx", None), ast.Store))
    return {name for node in nodes if (name := _get_attribute_name(node))}


def _evaluate_literal(node: ast.expr) -> Any:
    with suppress(ValueError, TypeError):
        return ast.literal_eval(node)
    return _EMPTY_VALUES.get(ast.unparse(node), COMPUTED_VALUE)


def _pair_targets(target: ast.expr, value: ast.expr) -> Iterator[tuple[ast.expr, ast.expr]]:
    if not isinstance(target, ast.Tuple):
        yield target, value
        return
    values = value.elts if isinstance(value, ast.Tuple) else []
    if len(values) != len(target.elts):
        values = [value] * len(target.elts)
    for pair in zip(target.elts, values, strict=True):
        yield from _pair_targets(*pair)


class AttributeUses:
    """The uses in the functions `codes`. One without available source code has none."""

    def __init__(self, codes: Iterable[CodeType]) -> None:
        self.stored_values: dict[str, list[Any]] = defaultdict(list)
        """By name. It omits a value that is computed from the previous one, as a counter's is."""
        self.filled_names: set[str] = set()
        """The containers that get an entry."""
        self.read_names: set[str] = set()
        self.has_computed_names = False
        """Whether an attribute is stored under a name that is no literal."""
        for code in codes:
            with suppress(OSError, SyntaxError, TypeError, tokenize.TokenError):
                tree = ast.parse(textwrap.dedent(inspect.getsource(code)))
                self.read_names |= _list_read_names(tree)
                for node in ast.walk(tree):
                    self._add_node(node)

    def _add_value(self, name: str | None, value: ast.expr) -> None:
        if name is not None and name not in _list_read_names(value):
            self.stored_values[name].append(_evaluate_literal(value))

    def _add_container(self, node: ast.expr) -> None:
        while isinstance(node, ast.Subscript):
            node = node.value
        if ast.unparse(node) in ("self.__dict__", "vars(self)"):
            self.has_computed_names = True
        elif name := _get_attribute_name(node):
            self.filled_names.add(name)

    def _add_node(self, node: ast.AST) -> None:
        match node:
            case ast.Assign(targets=targets, value=value):
                for pair in (it for target in targets for it in _pair_targets(target, value)):
                    self._add_value(_get_attribute_name(pair[0]), pair[1])
            case ast.AnnAssign(target=target, value=ast.expr() as value):
                self._add_value(_get_attribute_name(target), value)
            case ast.Subscript(ctx=ast.Store(), value=container):
                self._add_container(container)
            case ast.Call(func=ast.Attribute(value=owner, attr=name)) if name in INSERTION_METHODS:
                self._add_container(owner)
            case (
                ast.Call(func=ast.Attribute(attr="register_buffer"), args=[key, value, *_])
                | ast.Call(
                    func=ast.Name(id="setattr") | ast.Attribute(attr="__setattr__"),
                    args=[ast.Name(id="self"), key, value],
                )
            ):
                if isinstance(key, ast.Constant):
                    self._add_value(str(key.value), value)
                else:
                    self.has_computed_names = True
