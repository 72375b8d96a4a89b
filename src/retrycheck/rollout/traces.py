"""Words an execution of the model of both releases in the user's own steps."""

import ast
import re
from collections.abc import Mapping

from msgspec.structs import replace

from retrycheck.model.loader import LoadedModel
from retrycheck.rollout.lowering import LoweredOperation
from retrycheck.rollout.merging import IS_NEW, WRITE_PREFIX
from retrycheck.rollout.operations import BASE_SUFFIX
from retrycheck.schema.goals import OLD_RELEASE_SUFFIX, StepReference
from retrycheck.schema.locations import Location
from retrycheck.schema.traces import Event, Segment

_SELECTION = re.compile(r"(?:^|; )`expired\(\)` is (true|false)")
_BRANCH = re.compile(r"(^|; )`([^`]*)` is (true|false)")
_START_KINDS = ("deliver", "retry", "redeliver")


class TraceWriter:
    """`base_names` has the name in `base` of each operation of `mixed` that has another."""

    def __init__(
        self,
        base: LoadedModel,
        mixed: LoadedModel,
        lowered: Mapping[str, LoweredOperation],
        base_names: Mapping[str, str],
    ) -> None:
        self._base, self._mixed, self._base_names = base, mixed, base_names
        self._merged = {name: item.merged for name, item in lowered.items() if item.merged}

    def describe_segment(self, segment: Segment) -> Segment:
        """Name the release of each attempt, and hide the branches that select it."""
        is_new = self._map_releases(segment)
        events = [
            self._describe_event(event, is_new.get(event.attempt)) for event in segment.events
        ]
        step = segment.violation.step
        pairs = zip(segment.events, events, strict=True)
        cited = [described.step for event, described in pairs if step and event.step == step]
        violation = replace(segment.violation, step=cited[-1] if cited else step, hints=())
        return replace(
            segment,
            inputs=tuple(map(describe_names, segment.inputs)),
            initial_rows=tuple(map(describe_names, segment.initial_rows)),
            events=tuple(_describe_event_names(event) for event in events if event.text),
            violation=replace(violation, text=describe_names(violation.text)),
        )

    def locate_steps(self, segments: list[Segment]) -> dict[str, Location]:
        """Return the position of each step that the described `segments` cite."""
        steps = (
            s for item in segments for s in (item.violation.step, *(e.step for e in item.events))
        )
        return {
            f"{s.operation}#{s.index}": self._locate_step(s) for s in sorted({*filter(None, steps)})
        }

    def _locate_step(self, step: StepReference) -> Location:
        name = step.operation.removesuffix(OLD_RELEASE_SUFFIX)
        if name != step.operation:
            index = self._merged[name].origins[step.index].old_index
            if index is not None:
                return self._base.locations[self._base_names.get(name, name)].steps[index]
        return self._mixed.locations[name].steps[step.index]

    def _map_releases(self, segment: Segment) -> dict[int | None, tuple[str, bool]]:
        """Return the operation of each attempt that has a release, and whether that is the new."""
        inputs = segment.trace.scenario.inputs
        operations = {e.attempt: e.step.operation for e in reversed(segment.events) if e.step}
        releases: dict[int | None, tuple[str, bool]] = {}
        for event in segment.events:
            index = event.input_index
            own = inputs[index].operation if index is not None and index < len(inputs) else ""
            name = operations.get(event.attempt, own)
            if name in self._merged and (match := _SELECTION.search(event.text)):
                releases.setdefault(event.attempt, (name, match[1] == "true"))
        return releases

    def _describe_event(self, event: Event, release: tuple[str, bool] | None) -> Event:
        if release is None:
            return event
        name, is_new = release
        merged, text, step = self._merged[name], event.text, event.step
        if event.kind in _START_KINDS or (step is not None and step.index == 0):
            text = _SELECTION.sub("", text, count=1)
        bindings = {} if is_new else merged.old_bindings
        text = _BRANCH.sub(lambda match: _describe_branch(match, is_new, bindings), text)
        text = text.removeprefix("; ")
        if event.kind in _START_KINDS:
            first, separator, rest = text.partition("; ")
            text = f"{first}, on the {'new' if is_new else 'old'} release{separator}{rest}"
        if step is not None and not is_new:
            step = replace(step, operation=name + OLD_RELEASE_SUFFIX)
        return replace(event, text=text, step=step)


def describe_names(text: str) -> str:
    """Reword the names of the base's tables and operations that the edit uses for others."""
    return text.replace(BASE_SUFFIX, " (old)")


def _describe_event_names(event: Event) -> Event:
    changes = tuple(map(describe_names, event.changes))
    target = event.target and describe_names(event.target)
    return replace(event, text=describe_names(event.text), changes=changes, target=target)


def restore_segment(segment: Segment) -> Segment:
    """Return a described `segment` with the violating step that its replay reaches."""
    step = segment.violation.step
    step = step and replace(step, operation=step.operation.removesuffix(OLD_RELEASE_SUFFIX))
    return replace(segment, violation=replace(segment.violation, step=step))


def _describe_branch(match: re.Match[str], is_new: bool, bindings: Mapping[str, str]) -> str:
    separator, condition, truth = match.groups()
    if IS_NEW.name in condition:
        try:
            node = _select_release(ast.parse(condition, mode="eval").body, is_new)
        except SyntaxError:
            # A field can be named like a keyword of Python.
            return match[0]
        if isinstance(node, ast.Constant):
            return ""
        condition = ast.unparse(node)
    if condition.startswith(WRITE_PREFIX):
        return ""
    condition = re.sub(r"(?<![\w.])\w+", lambda word: bindings.get(word[0], word[0]), condition)
    return f"{separator}`{condition}` is {truth}"


def _select_release(node: ast.expr, is_new: bool) -> ast.expr:
    """Return the condition `node` as it reads in one release."""
    if isinstance(node, ast.Name) and node.id in (IS_NEW.name, "true", "false"):
        return ast.Constant(is_new if node.id == IS_NEW.name else node.id == "true")
    if isinstance(node, ast.UnaryOp) and isinstance(node.op, ast.Not):
        operand = _select_release(node.operand, is_new)
        if isinstance(operand, ast.Constant):
            return ast.Constant(not operand.value)
        return ast.UnaryOp(node.op, operand)
    if not isinstance(node, ast.BoolOp):
        return node
    deciding = isinstance(node.op, ast.Or)
    operands = [_select_release(item, is_new) for item in node.values]
    if any(isinstance(item, ast.Constant) and item.value == deciding for item in operands):
        return ast.Constant(deciding)
    kept = [item for item in operands if not isinstance(item, ast.Constant)]
    if len(kept) > 1:
        return ast.BoolOp(node.op, kept)
    return kept[0] if kept else ast.Constant(not deciding)
