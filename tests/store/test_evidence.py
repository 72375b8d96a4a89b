"""Exhausted resources and rejected clients are no evidence of damage."""

import contextlib
import errno
import os
from pathlib import Path
from unittest.mock import Mock

import pytest

from retrycheck.service.replicated.directory import NodeDirectory
from retrycheck.service.replicated.postgres_log import PostgresLog


@pytest.mark.parametrize(
    ("line", "expected_count"),
    [
        ("[startup] XX001 FATAL:  invalid page in block 0 of relation base/5/1259", 1),
        ("[client backend] 28000 FATAL:  no pg_hba.conf entry", 0),
        ("[startup] XX000 FATAL:  could not extend file: Disk quota exceeded", 0),
        ("[checkpointer] 42501 PANIC:  could not open file: Read-only file system", 0),
    ],
)
def test_only_failures_of_the_data_are_counted(line, expected_count):
    with contextlib.closing(PostgresLog()) as log:
        os.write(log.descriptor, f"2026-01-01 00:00:00.000 GMT [1] {line}\n".encode())
    log.wait_for_end()
    assert log.failure_count + log.checkpoint_error_count == expected_count


@pytest.mark.parametrize(("code", "is_intact"), [(errno.EMFILE, True), (errno.EIO, False)])
def test_unreadable_history_is_damage_only_after_an_io_error(
    tmp_path, monkeypatch, code, is_intact
):
    directory = NodeDirectory(tmp_path)
    results = [OSError(code, os.strerror(code)), b"00000002.history\ncontent"]
    monkeypatch.setattr(Path, "read_bytes", Mock(side_effect=results))
    assert directory.verify_history(2) is is_intact
