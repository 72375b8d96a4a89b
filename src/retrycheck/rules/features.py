"""The features that the argument of each rule covers. A rule is skipped for any other feature."""

from retrycheck.slices.features import CORE_FEATURES, Features, parse_features

_PROPERTIES = frozenset(name for name in CORE_FEATURES if name.startswith("Goal.property="))

# What every argument covers, whatever the property.
#
# - A range, `on_mismatch` and a declared fact only remove executions that an argument admits.
# - A proof excludes every finding, so closing some of them changes nothing.
# - Conditions on rows are assertions, and no argument assumes that a row meets them.
# - A loop is unrolled, and only the rules on paths assume that elements differ.
_COMMON = (CORE_FEATURES - _PROPERTIES - {"Goal.repeat_step"}) | parse_features(
    """
    Goal.closed_findings FindingKey.namespace FindingKey.part
    FindingKey Operation.opt_outs Binary.orders_strings
    FieldType.minimum FieldType.maximum FieldType.optional
    External.failed_outcomes External.on_mismatch=fail External.on_mismatch=replay
    Table.invariant Table.transitions Transition Table.final_state
    Message.lists ListField ListField.key If.iteration Iteration
    connection_loss=absent connection_loss=possible connection_loss=excluded
    late_calls=absent late_calls=possible late_calls=excluded
    early_inputs=absent early_inputs=possible early_inputs=excluded
    lock_wait=absent lock_wait=unbounded lock_wait=bounded
    publish_order=absent publish_order=none publish_order=preserved
    result_replay=absent result_replay=proven
    redelivery=absent redelivery=possible redelivery=excluded drop=absent drop=possible
    drop=excluded redelivery_after_drop=absent redelivery_after_drop=possible
    redelivery_after_drop=excluded
    """
)

# The analysis of paths refuses a handler of errors that does more than fail, and a `retention`
# that can take effect. A call that overwrites has a key only if no other call can name that key.
_PATHS = _COMMON | parse_features(
    """
    Callee.rejections External.retention Table.retention External.idempotency=overwrite
    Transaction.on_error Read.on_error Insert.on_error Update.on_error Delete.on_error
    Publish.on_error
    """
)

# The selection of a poller and a lagging read are accesses that no window of `serialization` has.
# A poller is covered only as a peer: a writer with any input, which no baseline has to run.
_POLLERS = parse_features("Operation.poll Poll Poll.where Poll.abandoned")
# The baseline of recoverability has no lag.
_LAGGING_READS = parse_features("Read.lagging")
# A lookup can yield anything. No baseline is free to choose that, so no total is covered.
_LOOKUPS = parse_features("Lookup Lookup.retry Lookup.on_timeout Lookup.reconciles Lookup.binding")
_WITHOUT_BASELINE = _PATHS | _POLLERS | _LAGGING_READS | _LOOKUPS

# These marks only excuse work, or matter only to the totals of recoverability.
_MARKS = parse_features(
    """
    Insert.compensates Update.compensates Delete.compensates Publish.compensates Call.compensates
    Return.abandoned
    """
)


def _cover(base: Features, *properties: str) -> Features:
    marks = frozenset() if "recoverability" in properties else _MARKS
    # A subscriber that continues the operation is a mere peer, unless its work counts.
    is_work_counted = {"idempotency", "recoverability", "invariants"}.intersection(properties)
    continuations = set() if is_work_counted else {"Slice.continuations"}
    return base | marks | continuations | {f"Goal.property={name}" for name in properties}


RULE_FEATURES: dict[str, Features] = {
    "guarded-work": _cover(_PATHS | _POLLERS | _LAGGING_READS, "idempotency", "absorbs_duplicates"),
    "single-delivery": _cover(_PATHS, "idempotency", "absorbs_duplicates"),
    "determined-field": _cover(_WITHOUT_BASELINE, "keeps_identity"),
    "stable-result": _cover(_WITHOUT_BASELINE, "result_replay"),
    "exclusive-windows": _cover(_PATHS | _LOOKUPS, "serialization"),
    "current-reads": _cover(_WITHOUT_BASELINE, "race_freedom"),
    "version-guard": _cover(_WITHOUT_BASELINE, "ordering"),
    "ordered-transport": _cover(_WITHOUT_BASELINE, "ordering"),
    "resumed-work": _cover(_PATHS | _POLLERS, "recoverability"),
    "single-effect": _cover(_PATHS | _POLLERS, "recoverability"),
    "kept-conditions": _cover(_COMMON - {"Table.final_state"}, "invariants"),
}
