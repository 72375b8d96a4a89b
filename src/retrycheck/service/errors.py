"""The errors of the service."""

from collections.abc import Iterable
from http import HTTPStatus

from retrycheck.client.protocol import ErrorReply


class ConfigurationError(Exception):
    """A node or a cluster cannot start with its settings."""


class RequestError(Exception):
    """A refusal, which becomes an HTTP status with an `ErrorReply`."""

    def __init__(
        self, status: HTTPStatus, code: str, message: str, retry_after_seconds: int | None = None
    ) -> None:
        super().__init__(message)
        self.status = status
        self.reply = ErrorReply(code, message, retry_after_seconds)


class InvalidRequestError(RequestError):
    def __init__(self, message: str) -> None:
        super().__init__(HTTPStatus.BAD_REQUEST, "invalid_request", message)


class LimitExceededError(RequestError):
    def __init__(self, subject: str, value: int, limit: int) -> None:
        message = f"{subject} is {value:,}, but the limit is {limit:,}"
        super().__init__(HTTPStatus.REQUEST_ENTITY_TOO_LARGE, "limit_exceeded", message)


class MissingContentError(RequestError):
    def __init__(self, digests: Iterable[bytes]) -> None:
        missing = sorted(digest.hex() for digest in digests)
        message = f"the service lacks {len(missing)} blobs; upload them and submit again"
        super().__init__(HTTPStatus.CONFLICT, "missing_content", message)
        self.reply = ErrorReply(self.reply.code, message, missing=missing)


class KeyReusedError(RequestError):
    def __init__(self, idempotency_key: str) -> None:
        message = f"the idempotency key {idempotency_key!r} was used for a different submission"
        super().__init__(HTTPStatus.UNPROCESSABLE_ENTITY, "idempotency_key_reused", message)


class NotFoundError(RequestError):
    def __init__(self, message: str) -> None:
        super().__init__(HTTPStatus.NOT_FOUND, "not_found", message)


class UnknownRunError(NotFoundError):
    def __init__(self, run_id: str) -> None:
        super().__init__(f"there is no run {run_id!r}")


class LostDataError(RequestError):
    def __init__(self, message: str) -> None:
        super().__init__(HTTPStatus.SERVICE_UNAVAILABLE, "data_lost", message, 1)


class LostRunError(LostDataError):
    def __init__(self, run_id: str) -> None:
        super().__init__(
            f"the store has lost the run {run_id}, and no running server's acknowledgement log has "
            "it; an operator can restore it from a backup"
        )


class ForbiddenError(RequestError):
    def __init__(self, message: str) -> None:
        super().__init__(HTTPStatus.FORBIDDEN, "forbidden", message)


class UnavailableError(RequestError):
    def __init__(self, message: str) -> None:
        super().__init__(HTTPStatus.SERVICE_UNAVAILABLE, "unavailable", message, 1)


def check_limit(subject: str, value: int, limit: int) -> None:
    if value > limit:
        raise LimitExceededError(subject, value, limit)
