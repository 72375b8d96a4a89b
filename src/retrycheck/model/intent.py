"""What a model says of its intent: `once_per`, flows, `counts` and `open`.

None of it is a member of a step, an operation, a message or an external, so it changes no slice.
"""

from typing import Literal

from retrycheck.model.expressions import Constant, Expression
from retrycheck.schema.values import Value

DEFAULT_FAULT_BOUND = 2
ONCE_PER_STEP: Literal["step"] = "step"


class IntentAcceptance(Value, frozen=True, omit_defaults=True):
    """One entry of the `accept` of a flow or an external. A `kind` of `None` matches every kind.

    `target` is the target of a finding, or the flow or external itself, which matches every target.
    """

    target: str
    reason: str
    kind: str | None = None
    expires: str = ""
    is_expired: bool = False


class Effect(Value, frozen=True, omit_defaults=True):
    """What an external declares beside its behavior. `bounds` holds only the overrides."""

    once_per: Literal["step"] | tuple[str, ...] | None = None
    bounds: dict[str, int] = {}
    acceptances: tuple[IntentAcceptance, ...] = ()


class Flow(Value, frozen=True, omit_defaults=True):
    """The conditions are conjunctions on `row`, which has the `key` and the `counters`.

    `counters` and `covers` are sorted. `before` is keyed by counter. `bounds` holds only the
    overrides of `inputs` and `faults`.
    """

    key: tuple[str, ...]
    counters: tuple[str, ...]
    invariant: tuple[Expression, ...] = ()
    before: dict[str, tuple[Expression, ...]] = {}
    final_state: tuple[Expression, ...] = ()
    assumed_invariant: tuple[Expression, ...] = ()
    assumed_final_state: tuple[Expression, ...] = ()
    covers: tuple[str, ...] = ()
    bounds: dict[str, int] = {}
    acceptances: tuple[IntentAcceptance, ...] = ()


class Count(Value, frozen=True, omit_defaults=True):
    """Adds `amount` to `counter` in the row `key` of `flow`, if `when` is absent or holds.

    `index` is that of the step, or `None` for the operation itself. The expressions can use the
    input, the bindings before the step, and the result of the step if it is a call.
    """

    index: int | None
    flow: str
    counter: str
    key: tuple[Expression, ...]
    amount: Expression = Constant(1)
    when: Expression | None = None


class EffectKey(Value, frozen=True):
    """`counts: {<external>: ...}` on the call at `index`: a value for each name of `once_per`."""

    index: int
    values: tuple[Expression, ...]


class OperationCounts(Value, frozen=True, omit_defaults=True):
    """The `counts` of one operation and of its steps, in the order of the steps."""

    counts: tuple[Count, ...] = ()
    effect_keys: tuple[EffectKey, ...] = ()


class Intent(Value, frozen=True, omit_defaults=True):
    """The declarations outside the services. `effects` omits the externals that have none.

    All are sorted by name. `fault_bound` is the model's `bounds.faults`. `unproven` is no
    declaration: a run sets it to the obligations that would settle a hazard, but are not proven.
    """

    effects: dict[str, Effect] = {}
    flows: dict[str, Flow] = {}
    open_topics: tuple[str, ...] = ()
    fault_bound: int = DEFAULT_FAULT_BOUND
    unproven: tuple[str, ...] = ()


NO_COUNTS = OperationCounts()
NO_EFFECT = Effect()
NO_INTENT = Intent()
