"""The planner process. Its arguments are the descriptors of its `PlannerSockets`."""

import asyncio
import logging
import os
import selectors
import signal
import sys

import msgspec

from retrycheck.orphans import set_peer_death_signal
from retrycheck.service.child_processes import reap_children
from retrycheck.service.logs import configure_logging
from retrycheck.service.planner.channel import open_channel
from retrycheck.service.planner.collector import defer_collector
from retrycheck.service.planner.messages import PlannerRequest
from retrycheck.service.planner.session import PlannerMemory, PlannerSession
from retrycheck.service.planner.sockets import PlannerSockets

_REQUEST_DECODER = msgspec.msgpack.Decoder(PlannerRequest)


def _run_planner(sockets: PlannerSockets) -> None:
    # A fork would share the registrations of an epoll instance with its parent.
    loop = asyncio.SelectorEventLoop(selectors.PollSelector())
    memory = PlannerMemory()
    while True:
        set_peer_death_signal(sockets.lifetime_socket)
        session = PlannerSession(
            loop.run_until_complete(open_channel(sockets.channel_socket)), memory
        )
        serving = loop.create_task(_serve_server(session))
        fork_sockets = _serve_until_forked(loop, session, sockets)
        # This is the fork. Before its loop runs again, it abandons its parent's socket and runs.
        serving.cancel()
        session.channel.close()
        sockets.close_side_sockets()
        memory.pipeline.forget_executions()
        memory.snapshots.forget_tasks()
        sockets = fork_sockets


def _serve_until_forked(
    loop: asyncio.AbstractEventLoop, session: PlannerSession, sockets: PlannerSockets
) -> PlannerSockets:
    """Return only in a fork, with its sockets. asyncio permits no fork while the loop runs."""
    while True:
        reply = loop.run_until_complete(session.fork_requests.get())
        fork_sockets = sockets.receive_sockets()
        reap_children()
        try:
            pid = os.fork()
        except OSError as error:
            reply.set_exception(error)
        else:
            if pid == 0:
                return fork_sockets
            reply.set_result(pid)
        fork_sockets.close()


async def _serve_server(session: PlannerSession) -> None:
    exit_code = 0
    try:
        await session.channel.serve_calls(
            _REQUEST_DECODER, session.handle_request, session.workers.handle_notification
        )
    except Exception:
        logging.getLogger(__name__).exception("cannot handle a message of the server")
        exit_code = 1
    # There is nothing to save, and freeing a large heap object by object takes seconds.
    os._exit(exit_code)


if __name__ == "__main__":
    # A signal to the whole process group must leave the server time to drain its runs.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    configure_logging("planner")
    defer_collector()
    _run_planner(PlannerSockets.from_descriptors(list(map(int, sys.argv[1:]))))
