"""What keeps a premise from holding."""

from retrycheck.schema.edits import Edit
from retrycheck.schema.facts import FactPath
from retrycheck.schema.goals import FindingKey
from retrycheck.schema.steps import NamedDigest
from retrycheck.schema.values import Value
from retrycheck.schema.verdicts import UnknownCause, Verdict


class Blocker(Value, frozen=True, cache_hash=True):
    """A member of a premise that is not proven. `goal_id` is `<service>.<operation>/<property>`.

    `cause` is also set for a disproof whose check ended early. `check_digest` identifies the slice
    of a check that ended early. A transient blocker may be gone in the next run.
    `encoded_findings` is the MessagePack encoding of its findings, which has a hash.
    `named_digest` is `check_digest` in a form that can be renamed.
    """

    goal_id: str
    verdict: Verdict
    cause: UnknownCause | None
    reason: str
    missing_facts: tuple[FactPath, ...] = ()
    finding_keys: tuple[FindingKey, ...] = ()
    is_transient: bool = False
    check_digest: bytes = b""
    encoded_findings: bytes = b""
    named_digest: NamedDigest | None = None
    edits: tuple[Edit, ...] = ()
