"""The goal of one check, and the key of a finding."""

from typing import Literal

from retrycheck.schema.requirements import InputOrder, RecoverabilityLevel, RequirementName
from retrycheck.schema.values import Record, Scalar

Property = RequirementName | Literal["absorbs_duplicates", "keeps_identity"]

# Follows the operation of a step that an attempt of the old release runs.
OLD_RELEASE_SUFFIX = "/base"


class StepReference(Record, frozen=True, order=True):
    """The step at `index` of `operation`, which is `<service>.<operation>`."""

    operation: str
    index: int


class FindingKey(Record, frozen=True, order=True, omit_defaults=True):
    """One kind of violation on one target.

    `kind` is a violation code. `target` is an external, a callee, a table or a topic, or else the
    checked operation. `namespace` is `table`, `topic` or `external` if the check works on several
    of those with the name `target`. `part` tells apart the findings of one kind on one target.
    """

    kind: str
    target: str
    namespace: str = ""
    part: str = ""

    @property
    def qualified_target(self) -> str:
        """The `target` of an entry of `accept` for this finding."""
        return f"{self.namespace} {self.target}" if self.namespace else self.target


class Goal(Record, frozen=True, omit_defaults=True):
    """One property of one operation: a requirement, or a dependency of a requirement.

    `key` defines the classes, and `joined` is the effective `with`. `level` is set for
    recoverability. For `keeps_identity`, `target` is the topic or callee that receives the
    messages, and `field` is the field that must agree between messages of equal identity.
    `targets_callee` tells a callee from a topic, which may have the same name.

    A segment of a counterexample across operations sets two more members. `input_constraints`
    fixes fields of every input of `operation`. With `repeat_step`, the only violation is that this
    step is a repeat; `property` then only selects the deliveries and the monitored inputs.

    `closed_findings` is sorted, and holds the keys that are found or proven already. A violation
    with such a key is no violation of this goal, and its execution continues.
    """

    operation: str
    property: Property
    key: tuple[str, ...]
    joined: tuple[str, ...] = ()
    order: InputOrder = "produced"
    level: RecoverabilityLevel | None = None
    target: str | None = None
    field: str | None = None
    input_constraints: dict[str, Scalar] = {}
    repeat_step: StepReference | None = None
    targets_callee: bool = False
    closed_findings: tuple[FindingKey, ...] = ()

    def is_sent_to_target(self, step: object) -> bool:
        """`step` is a publish, which has a `topic`, or a call, which has a `target`."""
        return getattr(step, "target" if self.targets_callee else "topic", "") == self.target
