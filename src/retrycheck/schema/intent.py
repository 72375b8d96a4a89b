"""What a report says of the obligations of externals and flows."""

from typing import Any, Final

from retrycheck.schema.locations import Location
from retrycheck.schema.steps import NamedDigest
from retrycheck.schema.values import Record

EFFECT_REQUIREMENT = "once_per"
FLOW_REQUIREMENT = "invariants"
# The kind of the finding that each call of an external without a declaration has.
UNDECLARED_KIND = "undeclared-effect"
QUESTION_CAUSE: Final = "undeclared_intent"


class Question(Record, frozen=True):
    """The part of a finding that has no execution, and asks about the step at `index`.

    The target of the finding is the operation of that step. `yaml_lines` is a document to paste.
    """

    index: int
    location: Location
    advice: str
    yaml_lines: tuple[str, ...] = ()


class IntentStep(Record, frozen=True, omit_defaults=True):
    """A step that an obligation counts, or with `index` -1 the start of `operation`.

    `subject` is as in `Mark`, and `ordinal` numbers the operation's steps with that subject. `key`
    and `values` cover its expressions, and `counts` what it counts for the obligation.
    `has_stable_key` is false for a call whose key is absent, or differs between attempts.
    `overrides_count` is true for a call whose `counts` replace its values for `once_per`, or
    whose count has a `when` or a constant amount below 1.
    """

    operation: str
    index: int
    subject: str
    ordinal: int
    key: NamedDigest
    values: NamedDigest
    counts: tuple[NamedDigest, ...] = ()
    has_stable_key: bool = True
    overrides_count: bool = False


class IntentSummary(Record, frozen=True, omit_defaults=True):
    """`flow` has the members of a flow, without those that have their default.

    `roots` and `closed_inputs` hold the declaration keys of the topics and requests that lead to
    one of `steps`: those that senders outside the model send, and the others. They are empty if
    the verdict holds for any inputs.
    """

    fault_bound: int
    steps: tuple[IntentStep, ...] = ()
    flow: dict[str, Any] | None = None
    roots: tuple[str, ...] = ()
    closed_inputs: tuple[str, ...] = ()


def is_intent_id(obligation_id: str) -> bool:
    """Tell `<external>/once_per` and `<flow>/invariants` from the identifier of an operation's."""
    return "." not in obligation_id and "/" in obligation_id


def get_effect_key(external: str) -> str:
    """Return the declaration key of the `once_per`, `bounds` and `accept` of `external`."""
    return f"effect {external}"
