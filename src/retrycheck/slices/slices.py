"""Goals, and the slice: the immutable value that holds all that one check may read."""

from __future__ import annotations

from collections.abc import Sequence

from msgspec.structs import replace

from retrycheck.model.declarations import External, Message, Operation, Table
from retrycheck.model.expressions import Expression
from retrycheck.model.intent import DEFAULT_FAULT_BOUND, Count
from retrycheck.schema.facts import Fact
from retrycheck.schema.goals import Goal
from retrycheck.schema.requirements import Bounds
from retrycheck.schema.values import Value
from retrycheck.schema.verdicts import UnknownCause

# No model can declare these, as they have no service.
UNNAMED_OUTBOXES = ("first", "second")
# In a composed slice, the external that generates the values which a root can name later.
GENERATOR = "fresh()"
GENERATED_MEMBER = "value"
# The external that decides an abstracted condition. The calls of both meet no fault.
ORACLE = "condition()"
INTERNAL_TARGETS = {GENERATOR: External("none"), ORACLE: External("by_key", ("true", "false"))}


class Callee(Value, frozen=True):
    """What a caller observes of an operation.

    `rejections` are the statuses of its `rejected` returns, and `outcomes` those of the others.
    With `has_shared_values`, two requests can yield the same value, as from a `read_only` external.
    `shareable_values` names the used values that neither a step nor a declaration makes unique.
    """

    input: Message
    outcomes: tuple[str, ...]
    rejections: tuple[str, ...] = ()
    has_shared_values: bool = False
    shareable_values: tuple[str, ...] = ()


class TopicSources(Value, frozen=True):
    """The qualified outboxes that feed a topic, sorted, and whether a step publishes directly.

    Of several sources, `UNNAMED_OUTBOXES` stand for all but an outbox with `ordering: none`.
    `has_other_publisher` is known only where a service both publishes and subscribes to the topic.
    It tells that a continuation or the checked operation can get a message from an operation that
    the check does not cover. Several sources have `has_direct_publisher` only if messages of one
    key can take more than one of them, although the topic declares `publish_order: preserved`.
    """

    outboxes: tuple[str, ...] = ()
    has_direct_publisher: bool = False
    has_other_publisher: bool = False

    @property
    def can_overtake(self) -> bool:
        """Whether the sources contradict `publish_order`. Reports store a digest of the members."""
        return len(self.outboxes) > 1 and self.has_direct_publisher


class NamespacedField(Value, frozen=True, order=True):
    """With `is_kept`, no sender in the model gives the field a value of another namespace."""

    operation: str
    name: str
    is_kept: bool


class RootList(Value, frozen=True):
    """The inputs from outside, as in an `InputList`, and the faults that their executions have."""

    operations: tuple[str, ...]
    message_indexes: tuple[int, ...]
    fault_limit: int


# In the counters of a `once_per`, the work of the steps that compensate its calls.
UNDONE_COUNTER = "undone calls"


class UnexposedValue(Value, frozen=True):
    """Until a step has been performed, or committed if it is a transaction, no root can know the
    result of the call of `GENERATOR` with `binding`. A call that its external replays is exempt."""

    operation: str
    step_index: int
    binding: str


class Composition(Value, frozen=True):
    """What a slice of several services adds: see docs/intent.md.

    `table` is that of the counters, which no statement names. Its `invariant` and `final_state` are
    the checked conditions, and the members for `before` and `assume` are as in a `Flow`.
    `start_counts` has the counts of the operations themselves. `external` is set for `once_per`.
    With `has_later_rows`, may also starts from the later values of stored counters. The search goes
    on after a finding of `accepted_kinds`. `obstacle` has the cause and a clause of an unknown that
    takes the place of a proof. `abstraction` has all executions of this slice and others, in fewer
    cases. With `is_abstract`, this slice is such a one, so a violation is no finding. With
    `has_free_failures`, its attempts can fail anywhere, so its states need not be finite.
    `input_bound` is the number of roots in the longest list, without those that set up rows.
    `further_root_lists` exceed it. A violation in one counts. A proof must cover the short ones
    without their faults, unless the flow `declares_inputs`. It `omits_further_lists` if they are
    too many.
    `fault_bound` is the declared one. `root_operations` get roots, in these lists or in others.
    The attempts of `infallible_operations` fail only by a fault, so none of their inputs is stuck.
    Without `reports_marks`, a search reports no reached step, and so confirms none. With
    `reports_writes`, it adds the writes that it performs, perhaps only with more faults. A list
    with a root of an operation in `known_marks` reports those marks without confirming them again.
    """

    table: str
    root_lists: tuple[RootList, ...]
    start_counts: dict[str, tuple[Count, ...]]
    before: dict[str, tuple[Expression, ...]]
    assumed_invariant: tuple[Expression, ...]
    assumed_final_state: tuple[Expression, ...]
    external: str | None
    has_later_rows: bool = False
    accepted_kinds: tuple[str, ...] = ()
    admits_stuck_inputs: bool = False
    obstacle: tuple[UnknownCause, str] | None = None
    abstraction: Slice | None = None
    is_abstract: bool = False
    has_free_failures: bool = False
    input_bound: int = Bounds().inputs
    further_root_lists: tuple[RootList, ...] = ()
    infallible_operations: tuple[str, ...] = ()
    fault_bound: int = DEFAULT_FAULT_BOUND
    root_operations: tuple[str, ...] = ()
    unexposed_values: tuple[UnexposedValue, ...] = ()
    reports_marks: bool = True
    declares_inputs: bool = False
    omits_further_lists: bool = False
    reports_writes: bool = False
    known_marks: dict[str, tuple[int, ...]] = {}

    def find_fault_limit(self, operations: Sequence[str]) -> int | None:
        """Return `None` if no list has the roots `operations`, and 0 if only a further one has."""
        matches = (item for item in self.root_lists if item.operations == tuple(operations))
        is_further = any(item.operations == tuple(operations) for item in self.further_root_lists)
        return max((item.fault_limit for item in matches), default=0 if is_further else None)


class Slice(Value, frozen=True):
    """The input of rules and search.

    `peers` is sorted by name, and includes `goal.joined`. `tables`, `externals`, `callees` and
    `topics` hold what the operation and its peers name in their steps.
    `topic_sources` covers the topics that they subscribe to. `foreign_written_tables` lists the
    tables in which an operation outside the slice may write a row that one inside accesses.
    `facts` holds every declared fact that can affect these operations, sorted by path; a fact that
    is not listed is absent. `is_compensation` is set if a compensating step or a subscriber calls
    `operation`, also through other operations. It does not act on `ignored_rejections`.
    `continuations` names the peers that finish the work of `operation`, sorted. With a
    `composition`, all operations are checked alike, and these are the ones whose inputs can arise.
    `namespaced_fields` is empty unless the operations have several namespaces.
    """

    goal: Goal
    operation: Operation
    peers: tuple[Operation, ...]
    tables: dict[str, Table]
    externals: dict[str, External]
    callees: dict[str, Callee]
    topics: dict[str, Message]
    topic_sources: dict[str, TopicSources]
    foreign_written_tables: tuple[str, ...]
    bounds: Bounds
    facts: tuple[Fact, ...]
    is_compensation: bool = False
    continuations: tuple[str, ...] = ()
    ignored_rejections: tuple[str, ...] = ()
    composition: Composition | None = None
    namespaced_fields: tuple[NamespacedField, ...] = ()


def has_final_state(slice_: Slice) -> bool:
    """Tell whether `slice_` checks the `final_state` of a flow."""
    return bool(slice_.composition and slice_.tables[slice_.composition.table].final_state)


def edit_composition(slice_: Slice, **changes: object) -> Slice:
    assert slice_.composition is not None
    return replace(slice_, composition=replace(slice_.composition, **changes))
