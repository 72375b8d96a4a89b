"""A standby that crashes while it receives the first segment of a timeline keeps all its WAL."""

import shutil

from tests.support.replicated_store import INDEXES, ReplicatedStore, Writer, query_node


def begin_next_timeline(wal_path, segment_name, position):
    """Create the files that a standby has before the first byte of a new timeline arrives."""
    timeline = int(segment_name[:8], 16)
    history_path = wal_path / f"{timeline + 1:08X}.history"
    earlier_switches = (wal_path / f"{timeline:08X}.history").read_text()
    history_path.write_text(f"{earlier_switches}\n{timeline}\t{position}\tno target specified\n")
    segment_path = wal_path / f"{timeline + 1:08X}{segment_name[8:]}"
    segment_path.write_bytes(bytes((wal_path / segment_name).stat().st_size))
    for path in (history_path, segment_path):
        shutil.chown(path, wal_path.stat().st_uid, wal_path.stat().st_gid)


def test_standbys_with_an_empty_segment_of_the_next_timeline_keep_their_commits():
    with ReplicatedStore() as store:
        with Writer(store.url) as writer:
            writer.wait_for_commits()
        leader = store.wait_until_caught_up()
        standbys = set(INDEXES) - {leader}
        for index in standbys:
            store.find_process(index, "patroni.yaml").suspend()
        segment_name = query_node(store, leader, "SELECT pg_walfile_name(pg_current_wal_lsn())")
        store.kill(leader)
        query = "SELECT pg_last_wal_receive_lsn()::text"
        positions = {index: query_node(store, index, query) for index in standbys}
        store.kill(*standbys)
        for index, position in positions.items():
            high, low = (int(part, 16) for part in position.split("/"))
            name = f"{segment_name[:8]}{high:08X}{low >> 24:08X}"
            begin_next_timeline(store.get_path(index) / "state/postgres/pg_wal", name, position)
        store.empty_disk(leader)
        store.start(*INDEXES)
        store.wait_until_caught_up()
        for index, position in positions.items():
            assert f"the disk is at timeline {int(segment_name[:8], 16)}, LSN {position}" in (
                store.read_log(index)
            )
        assert writer.find_lost_numbers() == set()
