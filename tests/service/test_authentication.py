"""The reload of the token table outlives the requests that wait for it."""

import asyncio
import contextlib
import gc

from aiohttp.test_utils import make_mocked_request

from retrycheck.service.http.authentication import Authenticator
from retrycheck.service.storage.urls import open_database


def test_reload_that_fails_after_its_request_has_ended_logs_no_error(tmp_path, caplog):
    async def abandon_request(database):
        request = make_mocked_request("GET", "/", {"Authorization": "Bearer token"})
        waiter = asyncio.create_task(Authenticator(database).authenticate_request(request))
        await asyncio.sleep(0)
        waiter.cancel()
        await asyncio.wait(asyncio.all_tasks() - {asyncio.current_task()})

    # The store has no tables, so the reload fails.
    with contextlib.closing(open_database(f"sqlite:{tmp_path / 'store'}")) as database:
        asyncio.run(abandon_request(database))
    gc.collect()
    assert "never retrieved" not in caplog.text
