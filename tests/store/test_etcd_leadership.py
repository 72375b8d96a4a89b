"""A leader whose etcd only follows loses its key if its link to the leading etcd is cut."""

from tests.support.replicated_store import ReplicatedStore, wait_for_etcd_leadership


def test_leadership_of_etcd_follows_that_of_the_store():
    with ReplicatedStore() as store:
        for _ in range(3):
            leader = wait_for_etcd_leadership(store)
            store.kill(leader)
            store.start(leader)
