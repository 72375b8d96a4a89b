"""Positions in model files."""

from retrycheck.schema.locations import Location
from retrycheck.schema.values import Value


class OperationLocations(Value, frozen=True):
    """The positions of an operation, of its steps by `index`, and of its requirements by name.

    `acceptances` has the position of each entry of `accept`, as `Service.acceptances` orders them.
    `generated_steps` has the indexes of the steps that a lowering has added, whose marks are no
    claims.
    """

    operation: Location
    steps: tuple[Location, ...]
    requirements: dict[str, Location]
    acceptances: tuple[Location, ...] = ()
    generated_steps: tuple[int, ...] = ()


class IntentLocations(Value, frozen=True):
    """The positions of a flow or of an external's `once_per`, and of each entry of its `accept`."""

    declaration: Location
    acceptances: tuple[Location, ...] = ()
