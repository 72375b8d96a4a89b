"""The promises that the checker knows. docs/reliability.md groups them.

The *reference* is a check of the same model with an empty cache, on the checker's machine.
"""

import enum
from typing import NamedTuple


class Promise(enum.StrEnum):
    # No server answers 404 for an acknowledged run.
    RUN_IS_SAVED = enum.auto()
    # Within 300 s of the last fault, each request is acknowledged and each server has its report.
    RUN_ENDS_IN_A_REPORT = enum.auto()
    # One run for each idempotency key, also if two servers get it at once.
    RETRY_MAKES_NO_SECOND_RUN = enum.auto()
    # Equal bytes from every server, with and without compression, and one final status.
    FINISHED_RUN_NEVER_CHANGES = enum.auto()
    # A cancelled run stays cancelled, and no other run becomes so.
    CANCELLATION_IS_SAVED = enum.auto()
    # Each status has the labels of its submission, and a listing by them has exactly that run.
    LABELS_FIND_THE_RUN = enum.auto()
    # Each 408, 429, 500 and 503 has `Retry-After` and an equal `retry_after_seconds`.
    REFUSAL_HAS_A_HINT = enum.auto()
    # 401 without a token, 403 for another's cancellation, 422 for a reused key, and no other error.
    STATUS_IS_AS_DOCUMENTED = enum.auto()
    # The submitted hash and options, and the reference's requirements, positions and summaries.
    REPORT_MATCHES_ITS_MODEL = enum.auto()
    # One verdict for each requirement, also after a cancellation or a deadline.
    REPORT_HAS_EVERY_OBLIGATION = enum.auto()
    # An excerpt equals the whole reports where it covers them, and omits no change.
    EXCERPT_EQUALS_THE_REPORT = enum.auto()
    # The reference's verdict and cause, or an unknown by a fault, a deadline or a cancellation.
    VERDICT_EQUALS_THE_REFERENCE = enum.auto()
    # The reference's findings, or after an interruption some of them.
    FINDINGS_EQUAL_THE_REFERENCE = enum.auto()
    # The submitted model declares each consumed fact, with that value.
    PROOF_RESTS_ON_DECLARED_FACTS = enum.auto()
    # A search has coverage. Without reductions, its state count and digest are the reference's.
    PROOF_COVERS_EVERY_STATE = enum.auto()
    # Whatever is disproven without a runtime fact is disproven with it.
    FACT_REMOVAL_NEVER_DISPROVES = enum.auto()
    # The execution of each finding replays in the interpreter.
    TRACE_REPLAYS = enum.auto()
    # Submitted again after the faults, an interrupted model gets the reference's verdicts.
    INTERRUPTION_IS_NOT_CACHED = enum.auto()
    # Versions are consecutive, agree with real time, and each head has exactly their valid files.
    PUBLICATION_IS_SAVED = enum.auto()
    # A component's run has the files of a head that was current during the request.
    SUBMISSION_USES_THE_HEAD = enum.auto()
    # The `base` of such a run, or of a publication's, has exactly the files of the head before it.
    BASE_IS_THE_EARLIER_HEAD = enum.auto()
    # Only with `--single-faults`: a report within 120 s, with no unknown by a fault or a deadline.
    ONE_FAULT_COSTS_NO_ANSWER = enum.auto()
    # A report has no regression against its reference, nor one against its base that that lacks.
    FAULT_IS_NO_REGRESSION = enum.auto()
    # `submit --base` has the exit code and the changes of `check --no-cache --base`, or exits 4.
    GATE_EQUALS_THE_REFERENCE = enum.auto()
    # A regression enters the head exactly when the approver of its tier has approved it.
    POLICY_IS_ENFORCED = enum.auto()
    # A token works from its creation until one second after its revocation, and never again.
    TOKEN_IS_SAVED = enum.auto()
    # No log restores a row to a store that has lost none. A repair would hide the faulty write.
    INTACT_STORE_NEEDS_NO_REPAIR = enum.auto()


class Violation(NamedTuple):
    promise: Promise
    message: str
