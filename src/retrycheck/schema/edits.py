"""The edit of a model that settles an unknown."""

from retrycheck.schema.goals import StepReference
from retrycheck.schema.values import Record


class Edit(Record, frozen=True, order=True, omit_defaults=True):
    """Set the key at `path` to the YAML `value`. `text` is the sentence of the reason that says so.

    `path` starts at `step`, or without one at the root of the model. If the edit `is_trusted`, no
    check can tell whether it is true, so it also gives a proof for a faulty design.
    """

    text: str
    path: tuple[str, ...]
    value: str
    is_trusted: bool = False
    step: StepReference | None = None
