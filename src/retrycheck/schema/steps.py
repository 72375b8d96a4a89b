"""What a report says of single steps, so that a comparison can pair them across renames."""

from retrycheck.schema.values import Record

# A declaration key, and one of its fields or columns. The key is empty for the operation's input,
# and the name for a whole row or call.
Reference = tuple[str, str]


class NamedDigest(Record, frozen=True, array_like=True, cache_hash=True):
    """A digest of expressions without their identifiers, and the `references` that they read."""

    digest: str
    references: tuple[Reference, ...] = ()


class StepSignature(Record, frozen=True, omit_defaults=True):
    """Tells the step at `index` from others with its `subject`, which is as in `Mark`.

    `values` covers what it sends, stores or returns, `options` its other expressions, and `context`
    the conditions around it. `flags` holds its marks, and `required`, `lagging` or `rejected`.
    With `abandoned`, `conditions` holds each condition under which the step runs, and the work
    that precedes it under these. With `compensates`, it identifies the steps that it undoes, and
    with `reconciles`, those that follow a fault of the call.
    """

    subject: str
    index: int
    values: NamedDigest
    options: NamedDigest
    context: NamedDigest
    flags: tuple[str, ...] = ()
    conditions: tuple[NamedDigest, ...] = ()
