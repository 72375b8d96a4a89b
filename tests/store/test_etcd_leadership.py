"""A leader whose etcd only follows loses its key if its link to the leading etcd is cut."""

import asyncio

from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.members import Port
from retrycheck.service.replicated.peers import create_session
from tests.support.cluster import wait_until
from tests.support.replicated_store import ReplicatedStore


async def is_etcd_leading(store, index):
    directory = NodeDirectory(store.get_path(index))
    url = f"{store.members[index].get_url(Port.ETCD_CLIENT)}/v3/maintenance/status"
    async with (
        create_session(directory.authority_path, directory.identity_path) as session,
        session.post(url, json={}, timeout=None) as response,
    ):
        status = await response.json()
    return status.get("leader") == status["header"]["member_id"]


def test_leadership_of_etcd_follows_that_of_the_store():
    with ReplicatedStore() as store:
        for _ in range(3):
            leader = store.wait_until_caught_up()
            wait_until(lambda leader=leader: asyncio.run(is_etcd_leading(store, leader)))
            store.kill(leader)
            store.start(leader)
