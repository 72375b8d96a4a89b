"""The JSON of a `FindingStep` apart from its position, which most edits above it change."""

from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from retrycheck.model.locations import OperationLocations
from retrycheck.schema.findings import FindingStep
from retrycheck.schema.locations import Location

NO_LOCATION = Location("", 0, 0)
_START = b'{"location":'
_PREFIX = _START + msgspec.json.encode(NO_LOCATION)


class EncodedStep(NamedTuple):
    """`suffix` follows the position, which is that of the step `step_index` of `operation`."""

    operation: str
    step_index: int
    suffix: bytes

    def encode(self, locations: Mapping[str, OperationLocations]) -> bytes:
        location = locations[self.operation].steps[self.step_index]
        return b"".join((_START, msgspec.json.encode(location), self.suffix))


def encode_step(operation: str, step_index: int, step: FindingStep) -> EncodedStep:
    content = msgspec.json.encode(replace(step, location=NO_LOCATION))
    return EncodedStep(operation, step_index, content.removeprefix(_PREFIX))
