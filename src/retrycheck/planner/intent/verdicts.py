"""The goal and the verdict of the obligation of an external or a flow."""

from dataclasses import dataclass, field
from typing import NamedTuple

from retrycheck.model.declarations import External
from retrycheck.model.intent import Effect, Flow, IntentAcceptance
from retrycheck.planner.fixpoint import PremiseStatus
from retrycheck.planner.intent.cuts import Cut
from retrycheck.premises.checks import Check
from retrycheck.premises.premises import Premise
from retrycheck.schema.intent import IntentStep
from retrycheck.schema.values import Value
from retrycheck.slices.questions import QuestionKind
from retrycheck.slices.results import LocalResult


class IntentGoal(Value, frozen=True):
    """All that an obligation reads outside the services. It has `flow`, or else `external`.

    `name` is that of the flow or the external. The two bounds are the effective ones.
    `covering_flows` has those that cover an external without `once_per`. `declares_inputs` is
    set if its own `bounds` or an option give `input_bound`.
    """

    id: str
    name: str
    input_bound: int
    fault_bound: int
    open_topics: tuple[str, ...]
    flow: Flow | None = None
    external: External | None = None
    effect: Effect = Effect()
    use_rules: bool = True
    covering_flows: dict[str, Flow] = {}
    declares_inputs: bool = False

    @property
    def key(self) -> tuple[str, ...]:
        names = self.flow.key if self.flow else self.effect.once_per
        return names if isinstance(names, tuple) else ()

    @property
    def acceptances(self) -> tuple[IntentAcceptance, ...]:
        return (self.flow or self.effect).acceptances


class OpenQuestion(NamedTuple):
    """`yaml_lines` is a document that answers it."""

    kind: QuestionKind
    step: IntentStep
    reason: str
    yaml_lines: tuple[str, ...]


class Scope(NamedTuple):
    """The inputs that lead to the counted steps, as in `IntentSummary`.

    `digest` covers `operations`, which are those on the way. `root_operations` get roots.
    """

    roots: tuple[str, ...] = ()
    closed_inputs: tuple[str, ...] = ()
    digest: bytes = b""
    operations: tuple[str, ...] = ()
    root_operations: tuple[str, ...] = ()


@dataclass(frozen=True, eq=False)
class IntentVerdict:
    """Runs share this object for as long as nothing that decides it changes.

    `result` holds as if `premises` did, for the steps that have none of `questions`. It is `None`
    if the questions leave nothing to check, and until `check` has given it. That searches `cut`.
    """

    goal: IntentGoal
    steps: tuple[IntentStep, ...]
    questions: tuple[OpenQuestion, ...]
    result: LocalResult | None = None
    premises: dict[Premise, PremiseStatus] = field(default_factory=dict)
    scope: Scope = Scope()  # noqa: RUF009
    check: Check | None = None
    cut: Cut | None = None

    @property
    def is_proven(self) -> bool:
        is_blocked = any(status.blocker for status in self.premises.values())
        has_proof = self.result is not None and self.result.verdict == "proven"
        return has_proof and not (self.questions or is_blocked)
