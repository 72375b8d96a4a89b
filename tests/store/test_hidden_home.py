"""libpq looks for a client certificate in the home directory, which a systemd unit can hide."""

import asyncio

from retrycheck.service.replicated.database import TableRepairer
from tests.support.cluster import run_command, wait_until
from tests.support.replicated_store import INDEXES, ReplicatedStore, run_query


def test_nodes_and_commands_use_tls_without_a_home_directory(tmp_path, caplog):
    # No mode keeps root out of a directory, but a loop of links does.
    (home := tmp_path / "home").symlink_to(home)
    store = ReplicatedStore()
    store.command_prefixes = dict.fromkeys(INDEXES, ("env", f"HOME={home}"))
    with store:
        arguments = ("admin", "create-token", "alice", f"--store={store.url}")
        result = run_command(*arguments, environment={"HOME": str(home)})
        assert result.returncode == 0, result.stderr
        wait_until(lambda: run_query(store.url, "SELECT to_regclass('row_copies.runs')")[0][0])

        repairer = TableRepairer(store.members[0], "another secret")
        assert [asyncio.run(repairer.has_uncopied_table()) for _ in range(3)] == [None] * 3
        repairer.close()
        assert "cannot list the tables and their copies" in caplog.text
