"""The keys and rows of a target with `retention`, which can vanish while no attempt is running."""

from typing import NamedTuple

from retrycheck.model.declarations import Operation
from retrycheck.model.steps import Call, Insert, iter_steps
from retrycheck.semantics.execution.providers import get_provider
from retrycheck.semantics.properties.checks import Checks
from retrycheck.slices.slices import Slice
from retrycheck.symbolic.errors import UndecidedError
from retrycheck.symbolic.records import Event, Site


class Retention(NamedTuple):
    """What the input `input_index` stores in a table, or at an external, is kept for `seconds`.

    With `is_initial`, it stands for the initial rows of a table, and belongs to the first input.
    """

    input_index: int
    target: str
    is_table: bool
    seconds: int
    is_initial: bool = False

    @property
    def site(self) -> Site:
        """Names the expiry among the events of a baseline attempt."""
        return Site(-1, f"expiry {self.is_table} {self.is_initial} {self.target}")


class Expiry(NamedTuple):
    """All that `retention` covers vanishes if `marker` takes place."""

    retention: Retention
    marker: Event


def list_retentions(slice_: Slice, checks: Checks, operations: list[Operation]) -> list[Retention]:
    retentions = []
    for table in checks.expiring_tables:
        if table in checks.lagging_tables | checks.prefix_tables:
            raise UndecidedError(
                f"the initial rows of {table} expire, and a read lags or has a prefix"
            )
        retentions.append(Retention(0, table, True, 0, is_initial=True))
    for index, operation in enumerate(operations):
        for step in iter_steps(operation.steps):
            if isinstance(step, Insert) and (seconds := slice_.tables[step.table].retention):
                retentions.append(Retention(index, step.table, True, seconds))
            elif isinstance(step, Call) and (seconds := get_provider(slice_, step).retention):
                retentions.append(Retention(index, step.target, False, seconds))
    return list(dict.fromkeys(retentions))
