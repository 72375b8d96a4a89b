"""The features that a slice uses. A layer, rule or reduction runs only on those that it lists.

Features are derived from the types, so a new step, member, option value or fact is a new feature
that nothing lists yet.

| Feature | Present if |
|---|---|
| `Lock` | a value of that class occurs |
| `Lock.on_busy` | that member differs from its default |
| `Lock.lifetime=ttl` | that member has a `Literal` type, and this value, which is not its default |
| `delivery=at_most_once`, `delivery=absent` | a fact that can affect the slice has that value |
| `concurrency=declared` | the value of such a fact is a name, a number or a key |
"""

import functools
from collections.abc import Iterable
from types import UnionType
from typing import Literal, Union, get_args, get_origin

import msgspec

from retrycheck.model.declarations import Operation
from retrycheck.schema.facts import Fact
from retrycheck.schema.identity_memo import memoize_by_identity
from retrycheck.schema.values import Value
from retrycheck.slices.facts import list_absent_facts
from retrycheck.slices.slices import Slice

Features = frozenset[str]

# These members select checks or size them, and do not change what an execution means.
_IGNORED_MEMBERS = frozenset(
    ("Operation.requirements", "Operation.opt_outs", "Operation.bounds", "Slice.bounds")
).union(
    (
        "Table.renamed_from",
        "External.renamed_from",
        "External.unique_results",
        "Callee.shareable_values",
        "FieldType.namespace",
        "Slice.namespaced_fields",
        "FieldType.message_types",
        "Composition.abstraction",
        "If.note",
        "If.is_transparent",
        "Table.role",
        "Message.has_separate_types",
        "Message.identity_scope",
    )
)
_ENCODER = msgspec.msgpack.Encoder()


def parse_features(names: str) -> Features:
    """Return the features in `names`, which white space separates."""
    return frozenset(names.split())


# What every layer implements.
CORE_FEATURES = parse_features(
    """
    Slice Slice.is_compensation Goal Goal.joined Goal.order=published Goal.target Goal.field
    Goal.targets_callee Goal.input_constraints Goal.repeat_step StepReference
    Goal.property=idempotency Goal.property=result_replay Goal.property=ordering
    Goal.property=serialization Goal.property=recoverability Goal.property=absorbs_duplicates
    Goal.property=keeps_identity Goal.level=guaranteed Goal.level=resumable Goal.level=atomic
    Operation Message Callee TopicSources TopicSources.outboxes TopicSources.has_direct_publisher
    TopicSources.has_other_publisher Slice.ignored_rejections
    FieldType FieldType.literals FieldType.kind=string FieldType.kind=int FieldType.kind=bool
    FieldType.kind=list FieldType.kind=unique FieldType.kind=sequence
    External External.idempotency=none External.idempotency=by_key External.idempotency=read_only
    External.outcomes External.transient_outcomes External.on_duplicate
    Table Table.columns Table.initial=absent Table.initial=present Table.initial_values
    Table.unique Table.bookkeeping
    Read Read.for_update Read.binding Read.bookkeeping
    Insert Insert.values Insert.on_conflict=ignore Insert.on_conflict=update Insert.where
    Insert.assignments Insert.binding Insert.bookkeeping Insert.required
    Update Update.assignments Update.where Update.binding Update.bookkeeping Update.required
    Delete Delete.where Delete.binding Delete.bookkeeping Delete.required
    Transaction Transaction.isolation=mysql_repeatable_read Transaction.isolation=snapshot
    Transaction.isolation=serializable
    Publish Publish.outbox Publish.bookkeeping Publish.required
    Call Call.key Call.values Call.retry Call.on_timeout Call.reconciles Call.binding
    Call.bookkeeping Call.required
    Lock Lock.lifetime=session Lock.lifetime=ttl Lock.lifetime=unlimited Lock.on_busy
    Let If If.then_steps If.else_steps Return Return.values Return.rollback Return.rejected Fail
    Constant InputField RowColumn Binding BindingMember Exists Fresh Expired
    Unary Unary.operator=not Unary.operator=- Binary Binary.operator=== Binary.operator=!=
    Binary.operator=< Binary.operator=<= Binary.operator=> Binary.operator=>= Binary.operator=+
    Binary.operator=- Binary.operator=and Binary.operator=or
    delivery=absent delivery=at_least_once delivery=until_acknowledged delivery=at_most_once
    delivery=best_effort pool=absent pool=declared
    routing=absent routing=declared routing=single_member routing=round_robin
    after_failure=absent after_failure=block after_failure=requeue
    concurrency=absent concurrency=declared concurrency=unbounded
    handoff=absent handoff=exclusive handoff=overlapping
    ordering=absent ordering=declared ordering=total ordering=none ordering=preserved
    retry_window=absent retry_window=declared retry_window=unlimited
    start_delay=absent start_delay=declared start_delay=unlimited
    message_expiry=absent message_expiry=assumed_excluded
    dead_letter_loss=absent dead_letter_loss=assumed_excluded
    share_group=absent share_group=assumed_excluded
    """
)

COMPOSITION_FEATURES = parse_features(
    """
    Slice.composition Composition RootList Count Count.amount Count.when
    Composition.reports_marks Composition.declares_inputs Composition.omits_further_lists
    Composition.reports_writes Composition.known_marks
    Composition.has_later_rows Composition.accepted_kinds Composition.admits_stuck_inputs
    Composition.obstacle Composition.is_abstract Composition.input_bound
    Composition.has_free_failures Composition.further_root_lists
    Composition.infallible_operations Composition.fault_bound Composition.root_operations
    Composition.unexposed_values UnexposedValue
    Insert.counts Update.counts Delete.counts Publish.counts Call.counts
    """
)


def collect_features(slice_: Slice) -> Features:
    features = {f"{path[2]}=absent" for path in list_absent_facts(slice_)}
    features.update(map(get_fact_feature, slice_.facts))
    for operation in (slice_.operation, *slice_.peers):
        features |= _collect_operation_features(operation)
    application = msgspec.structs.replace(slice_, operation=None, peers=(), facts=())
    return frozenset(features | _collect_memoized(_Encoded(application)))


@memoize_by_identity(256)
def _collect_operation_features(operation: Operation) -> Features:
    return _collect_memoized(_Encoded(operation))


def list_missing_features(slice_: Slice, supported: Features) -> list[str]:
    return sorted(collect_features(slice_) - supported)


def get_fact_feature(fact: Fact) -> str:
    attribute = fact.path[2]
    is_word = isinstance(fact.value, str) and attribute != "pool"
    return f"{attribute}={fact.value if is_word else 'declared'}"


class _Encoded:
    """A value that is hashed and compared by its encoding, as its `dict` members have no hash."""

    def __init__(self, value: Value) -> None:
        self.value = value
        self._encoding = _ENCODER.encode(value)

    def __hash__(self) -> int:
        return hash(self._encoding)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Encoded) and self._encoding == other._encoding


@functools.lru_cache(maxsize=1024)
def _collect_memoized(encoded: _Encoded) -> Features:
    features: set[str] = set()
    _add_features([encoded.value], features)
    return frozenset(features)


def _add_features(items: Iterable[object], features: set[str]) -> None:
    for item in items:
        if isinstance(item, Value):
            features.add(type(item).__name__)
            for name, feature, default, is_literal in _list_members(type(item)):
                value = getattr(item, name)
                if value == default:
                    continue
                if is_literal:
                    features.add(f"{feature}={value}")
                    continue
                if default is not msgspec.NODEFAULT:
                    features.add(feature)
                _add_features([value], features)
        elif isinstance(item, tuple):
            _add_features(item, features)
        elif isinstance(item, dict):
            _add_features(item.values(), features)


@functools.cache
def _list_members(value_class: type[Value]) -> list[tuple[str, str, object, bool]]:
    """Return the name, feature and default of each member, and whether it has a `Literal` type."""
    return [
        (field.name, feature, _get_default(field), _is_literal(field.type))
        for field in msgspec.structs.fields(value_class)
        if (feature := f"{value_class.__name__}.{field.name}") not in _IGNORED_MEMBERS
    ]


def _get_default(field: msgspec.structs.FieldInfo) -> object:
    return field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()


def _is_literal(type_: object) -> bool:
    if get_origin(type_) in (Union, UnionType):
        return any(map(_is_literal, get_args(type_)))
    return get_origin(type_) is Literal
