"""Maps the token of a request to its record."""

import asyncio
import base64
import math
import time
from http import HTTPStatus

from aiohttp import hdrs, web

from retrycheck.service.errors import RequestError
from retrycheck.service.storage.database import Database
from retrycheck.service.storage.tokens import TokenRecord, compute_token_digest, list_tokens
from retrycheck.service.storage.transactions import Mode

# A revoked token works for at most this long.
REVOCATION_DELAY_SECONDS = 1.0
_MIN_RELOAD_INTERVAL_SECONDS = 0.05
_EARLY_RELOAD_SECONDS = 0.5


class Authenticator:
    """Keeps a copy of the token table, so that no rate of bad tokens can load the store."""

    def __init__(self, database: Database) -> None:
        self._database = database
        self._tokens: dict[bytes, TokenRecord] = {}
        self._load_time = -math.inf
        self._reload: asyncio.Task[None] | None = None

    async def authenticate_request(self, request: web.Request) -> TokenRecord:
        digest = compute_token_digest(_get_token(request))
        arrival_time = time.monotonic()
        # An unknown token may have been created since the copy was loaded.
        while self._load_time < arrival_time - (
            REVOCATION_DELAY_SECONDS if digest in self._tokens else 0.0
        ):
            await asyncio.shield(self._start_reload())
        # While requests arrive, none waits for the copy to be renewed.
        if self._load_time < arrival_time - _EARLY_RELOAD_SECONDS:
            self._start_reload()
        token = self._tokens.get(digest)
        if token is None or token.revoked_at is not None:
            raise _create_refusal("the token is unknown or revoked")
        if token.is_expired:
            raise _create_refusal("the token has expired; ask an operator for a new one")
        return token

    def _start_reload(self) -> asyncio.Task[None]:
        if self._reload is None or self._reload.done():
            self._reload = asyncio.create_task(self._reload_tokens())
            # Every request that waits for it can end before it fails.
            self._reload.add_done_callback(lambda task: task.cancelled() or task.exception())
        return self._reload

    async def _reload_tokens(self) -> None:
        await asyncio.sleep(
            max(self._load_time + _MIN_RELOAD_INTERVAL_SECONDS - time.monotonic(), 0)
        )
        start_time = time.monotonic()
        # A deposed leader lacks the tokens and the revocations that its successor has committed.
        self._tokens = await self._database.run(Mode.READ, list_tokens)
        self._load_time = start_time


def _get_token(request: web.Request) -> str:
    header = request.headers.get(hdrs.AUTHORIZATION, "")
    scheme, _, token = header.partition(" ")
    if scheme.lower() == "bearer" and token.strip():
        return token.strip()
    # A browser attaches Basic credentials to requests of other sites too, so they permit only GET.
    if scheme.lower() == "basic" and request.method == hdrs.METH_GET:
        try:
            return base64.b64decode(token).decode().partition(":")[2]
        except ValueError as error:
            raise _create_refusal(f"invalid Basic credentials: {error}") from error
    raise _create_refusal("the request needs the header `Authorization: Bearer TOKEN`")


def _create_refusal(message: str) -> RequestError:
    return RequestError(HTTPStatus.UNAUTHORIZED, "unauthorized", message)
