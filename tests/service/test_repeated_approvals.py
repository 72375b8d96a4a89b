"""A second approval of a run by one approver adds its changes, in the store and in the log."""

import contextlib

from retrycheck.service.storage.policies import list_approvals, save_approval
from tests.support.stores import LoggedStore


def test_repeated_approval_saves_its_further_changes(store_url, tmp_path):
    with contextlib.closing(LoggedStore(store_url, tmp_path / "log").run_maintenance()) as store:
        for change_ids in (["ab", "c"], ["a", "c"], ["a"]):
            store.write(save_approval, "shop", ["content"], "reviewer", "run", change_ids)
            store.log.recorder.close()
        (approval,) = store.run_maintenance().read(list_approvals, "shop", ["content"])
        assert (approval.change_ids, store.log.repaired_row_count) == (("ab", "c", "a"), 0)
        store.query("UPDATE approvals SET change_ids = 'ab c'")
        assert store.run_maintenance().read(list_approvals, "shop", ["content"]) == [approval]
