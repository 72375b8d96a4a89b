"""The errors of the client."""

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from retrycheck.client.protocol import ErrorReply


class ServiceError(Exception):
    """No server could be reached, or the service refused or failed."""


class ConfigurationError(ServiceError):
    """A server URL or the token is malformed."""


class RefusalError(ServiceError):
    """The service answered with an error that a retry would not change."""

    def __init__(self, reply: "ErrorReply") -> None:
        super().__init__(reply.message)
        self.reply = reply
