"""Runs Patroni with `fences`, and so that its standby receives WAL through the node's `wal_relay`.

Patroni has no setting for the host in `primary_conninfo`. Its other connections stay direct.
"""

import importlib
import json
import os
from typing import Any

from retrycheck.service.replicated.fences import install_election_filter, install_fence_check

# A JSON object with the libpq parameters `host` and `port` for the name of each other node.
UPSTREAMS_VARIABLE = "RETRYCHECK_UPSTREAMS"

# Before an election, Patroni waits 2 s for the old leader, which has been silent for longer.
_OLD_LEADER_TIMEOUT_SECONDS = 0.5


def run_patroni() -> None:
    upstreams = json.loads(os.environ[UPSTREAMS_VARIABLE])
    handler_class = importlib.import_module("patroni.postgresql.config").ConfigHandler
    build_parameters = handler_class.primary_conninfo_params

    def build_relay_parameters(handler: object, member: Any) -> Any:
        parameters = build_parameters(handler, member)
        return parameters and parameters | upstreams[member.name]

    handler_class.primary_conninfo_params = build_relay_parameters
    install_fence_check()
    install_election_filter()
    _shorten_wait_for_old_leader()
    importlib.import_module("patroni.__main__").main()


def _shorten_wait_for_old_leader() -> None:
    """The vote and the fences, not this request, keep a live old leader from confirming commits."""
    request_class = importlib.import_module("patroni.request").PatroniRequest
    send_request = request_class.__call__

    def send_short_request(client: object, member: Any, *arguments: Any, **keywords: Any) -> Any:
        if not arguments and "timeout" in keywords and member.data.get("role") == "primary":
            keywords["timeout"] = _OLD_LEADER_TIMEOUT_SECONDS
        return send_request(client, member, *arguments, **keywords)

    request_class.__call__ = send_short_request


if __name__ == "__main__":
    run_patroni()
