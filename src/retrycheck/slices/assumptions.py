"""What a proof can take for granted. Reports store the codes, so they never change."""

from collections.abc import Collection, Iterable
from typing import Literal

from retrycheck.schema.facts import Fact
from retrycheck.schema.verdicts import Assumption

AssumptionCode = Literal[
    "awaited-row",
    "bounded-lists",
    "callee-starts",
    "callers-retry",
    "committed-reads",
    "consumer-group",
    "distinct-identities",
    "distinct-namespaces",
    "distinct-provider-keys",
    "distinct-results",
    "failures-end",
    "flow-assume",
    "idempotent-peers",
    "increasing-sequence",
    "independent-reads",
    "isolated-attempts",
    "kept-history",
    "kept-keys",
    "kept-rows",
    "kept-signals",
    "lag-ends",
    "late-call-undone",
    "matched-rows",
    "merged-keys",
    "merged-sends",
    "new-result-rows",
    "no-dead-letter-loss",
    "no-earlier-effect",
    "no-late-request",
    "no-message-expiry",
    "no-statement-in-flight",
    "ordered-publishers",
    "outbox-relay",
    "outside-senders",
    "outside-subscribers",
    "primary-reads",
    "session-lock-connection",
    "stored-refusal",
    "unsearched-roots",
]

_TEXTS: dict[AssumptionCode, str] = {
    "awaited-row": "a row for which an input waits is written in the end",
    "bounded-lists": "a list longer than `bounds.items` behaves like the shorter ones",
    "callee-starts": "a callee in the same service can start while its caller occupies a member",
    "callers-retry": "a caller outside the model repeats a request without a declared `delivery` "
    "until it has an answer",
    "committed-reads": "subscribers outside the model read only committed records, with "
    "`isolation.level` set to `read_committed`",
    "consumer-group": "a consumer with the preset `kafka` is in a consumer group; a share group "
    "has the preset `kafka_share`",
    "distinct-identities": "identities that senders take from different sources never collide",
    "distinct-namespaces": "fields of different namespaces never hold one value",
    "distinct-provider-keys": "provider keys from different sources, and those that other services "
    "send for other topics, never collide",
    "distinct-results": "no two applied calls return one value in a member of `unique_results`",
    "failures-end": "once faults have stopped, no new call yields one of `failed_outcomes`",
    "flow-assume": "every execution satisfies the `assume` of the flow",
    "idempotent-peers": "the other operations that write its tables are idempotent",
    "increasing-sequence": "senders make each `sequence` field increase",
    "independent-reads": "the work of one input does not change what a `read_only` external "
    "answers to another",
    "isolated-attempts": "attempts share no memory and no database connection",
    "kept-history": "the engine of a `durable` operation runs one workflow for each identity, "
    "runs it to its end, never starts it again, and keeps its history while a duplicate can arrive",
    "kept-keys": "providers without `retention` keep each key while a duplicate can arrive",
    "kept-rows": "tables without `retention` keep each row until a step deletes it",
    "kept-signals": "a signal that precedes its workflow starts it, or fails the attempt that "
    "sends it",
    "lag-ends": "a lagging replica or cache catches up in the end",
    "late-call-undone": "a compensation also undoes a call that is applied after it",
    "matched-rows": "the `as` of a write is true for a row that it matches and leaves unchanged; "
    "for MySQL, declare `affected_rows`",
    "merged-keys": "inputs that share the key of an inbox row or a call need only one effect",
    "merged-sends": "inputs that send one identity need only one effect",
    "new-result-rows": "no row exists yet under a value that a call returns",
    "no-dead-letter-loss": "each dead letter reaches its queue, and is sent again before it "
    "expires",
    "no-earlier-effect": "no counted step has run for a key before the execution starts",
    "no-late-request": "a called operation writes nothing once its caller has given up",
    "no-message-expiry": "no message expires, or reaches a delivery limit, before it is handled",
    "no-statement-in-flight": "no statement of an attempt that has ended is still in flight",
    "ordered-publishers": "publishers outside the model send the messages of one key in order",
    "outbox-relay": "the relay of an outbox publishes every committed row",
    "outside-senders": "senders outside the model keep identities and field types",
    "outside-subscribers": "subscribers outside the model absorb duplicates",
    "primary-reads": "reads without `lagging` see the primary database",
    "session-lock-connection": "a `session` lock uses the connection that runs the statements",
    "stored-refusal": "work after which every path rejects only records the refusal",
    "unsearched-roots": "no violation needs more roots than `bounds.inputs`; the search of longer "
    "lists of roots ended at its limit",
}

ASSUMPTIONS = {code: Assumption(code, text) for code, text in _TEXTS.items()}

# By the marker that a preset supplies: its assumption, and the attributes that rest on it.
PRESET_MARKERS: dict[str, tuple[AssumptionCode, tuple[str, ...]]] = {
    "message_expiry": ("no-message-expiry", ("delivery", "drop")),
    "dead_letter_loss": ("no-dead-letter-loss", ("delivery", "drop")),
    "share_group": ("consumer-group", ("delivery", "drop", "routing", "after_failure")),
}


def collect_preset_assumptions(
    facts: Iterable[Fact], consumed_facts: Collection[Fact]
) -> set[Assumption]:
    """Return the conditions under which the presets behind `facts` supply `consumed_facts`."""
    consumed_paths = {fact.path for fact in consumed_facts}
    assumptions = set()
    for fact in facts:
        if marker := PRESET_MARKERS.get(fact.path[2]):
            code, attributes = marker
            if any((*fact.path[:2], attribute) in consumed_paths for attribute in attributes):
                assumptions.add(ASSUMPTIONS[code])
    return assumptions
