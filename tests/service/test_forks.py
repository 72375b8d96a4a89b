import errno
import mmap
import os
import signal
import socket

import pytest

from retrycheck.forks import map_in_forks, poll_forks
from tests.support.cluster import wait_until

# Exceeds the buffer of a socket, so a process blocks until its parent reads the result.
RESULT_BYTES = 2**20


def format_index(index):
    return b"%d" % index


def format_pid(index):
    return b"%*d" % (RESULT_BYTES, os.getpid())


def assert_reaped(pids):
    for pid in pids:
        with pytest.raises(ChildProcessError):
            os.waitpid(pid, os.WNOHANG)


@pytest.mark.parametrize("count", [0, 1, 2, 50, 5000])
def test_results_are_in_order(count):
    assert list(map_in_forks(format_index, count, 3)) == list(map(format_index, range(count)))


def test_each_core_gets_a_process_that_ends_with_the_call():
    pids = set(map(int, map_in_forks(format_pid, 9, 3)))
    assert len(pids) == 3 and os.getpid() not in pids
    assert_reaped(pids)


def test_other_processes_take_the_indexes_behind_a_slow_one():
    finished = mmap.mmap(-1, 20)

    def wait_for_others(index):
        wait_until(lambda: index or all(finished[1:]))
        finished[index] = 1
        return b"%d" % os.getpid()

    slow_pid, *pids = map_in_forks(wait_for_others, 20, 2)
    assert slow_pid not in pids


@pytest.mark.parametrize("timeout_seconds", [None, 0.01])
def test_results_of_a_paused_process_are_left_to_the_caller(timeout_seconds):
    def pause_once(index):
        if index == 1:
            os.kill(os.getpid(), signal.SIGSTOP)
        return format_index(index)

    results = poll_forks(pause_once, 4, timeout_seconds, 2)
    assert [result for result in results if result is not None] == [b"0", b"", b"2", b"3"]


def test_processes_run_ahead_of_a_caller_that_reads_nothing():
    finished = mmap.mmap(-1, 20)

    def mark_finished(index):
        finished[index] = 1
        return format_pid(index)

    results = poll_forks(mark_finished, 20, None, 2, runs_ahead=True)
    first = next(results)
    wait_until(lambda: all(finished[:]))
    assert {len(result) for result in (first, *results)} == {RESULT_BYTES}


def test_closing_the_iterator_ends_the_processes():
    results = map_in_forks(format_pid, 1000, 2)
    pids = {int(next(results)), int(next(results))}
    results.close()
    assert len(pids) == 2
    assert_reaped(pids)


def test_parent_computes_the_results_of_a_killed_process():
    parent_pid = os.getpid()

    def format_index_or_die(index):
        if index == 4 and os.getpid() != parent_pid:
            os.kill(os.getpid(), signal.SIGKILL)
        return format_index(index)

    assert list(map_in_forks(format_index_or_die, 20, 3)) == list(map(format_index, range(20)))


def test_exception_of_the_function_reaches_the_caller():
    with pytest.raises(ZeroDivisionError):
        list(map_in_forks(lambda index: format_index(1 // (index - 3)), 6, 2))


def test_parent_computes_all_results_if_fork_fails(monkeypatch):
    def fail_to_fork():
        raise OSError(errno.ENOMEM, "Cannot allocate memory")

    monkeypatch.setattr(os, "fork", fail_to_fork)
    assert list(map_in_forks(format_index, 4, 2)) == list(map(format_index, range(4)))


def test_processes_do_not_keep_the_sockets_of_the_parent_open():
    first, second = socket.socketpair()
    with first, second:
        results = map_in_forks(format_pid, 1000, 2)
        next(results), next(results)
        first.close()
        second.settimeout(60)
        assert second.recv(1) == b""
        results.close()
