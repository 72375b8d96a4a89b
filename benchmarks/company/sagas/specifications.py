"""The records that describe sagas and platform services."""

from dataclasses import dataclass, field
from typing import Any, Literal

# What does the work of a stage: an external, a table of its own, or a chain of platform services.
StageKind = Literal["provider", "ledger", "platform"]
NOTIFICATION_TOPIC = "customer_notices"


@dataclass(frozen=True)
class Stage:
    """`callee` is the first operation of a platform chain, for the kind `platform`."""

    name: str
    kind: StageKind
    can_refuse: bool
    callee: str | None = None


@dataclass(frozen=True)
class Saga:
    """`announcement` is the publish step of a confirmation, to a topic of the company."""

    name: str
    key: str
    stages: tuple[Stage, ...]
    has_timer: bool
    announcement: dict[str, Any]

    def is_reversible(self, index: int) -> bool:
        """The last stage can refuse, which reverses the work of all others."""
        return index + 1 < len(self.stages)

    def get_prefix(self, index: int) -> str:
        """Return the start of the names of the stage's topics, tables and externals."""
        return f"{self.name}_{self.stages[index].name}"


@dataclass
class SagaRole:
    """The operations of one service in `saga`. The coordinator has no `stage_index`.

    `bug` is a name from `bugs.py`. Each of `edit_numbers` adds a harmless step.
    """

    saga: Saga
    stage_index: int | None
    bug: str | None = None
    edit_numbers: list[int] = field(default_factory=list)


@dataclass
class PlatformRole:
    """A shared operation. It calls `callee`, or else the external `<name>_provider`."""

    name: str
    callee: str | None
    is_subscriber: bool = False
    edit_numbers: list[int] = field(default_factory=list)
