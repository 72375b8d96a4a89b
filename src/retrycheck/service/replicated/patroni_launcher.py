"""Runs Patroni with `fences`, and so that its standby receives WAL through the node's `wal_relay`.

Patroni has no setting for the host in `primary_conninfo`. Its other connections stay direct.
"""

import importlib
import json
import os
from typing import Any

from retrycheck.service.replicated.fences import install_fence_check

# A JSON object with the libpq parameters `host` and `port` for the name of each other node.
UPSTREAMS_VARIABLE = "RETRYCHECK_UPSTREAMS"


def run_patroni() -> None:
    upstreams = json.loads(os.environ[UPSTREAMS_VARIABLE])
    handler_class = importlib.import_module("patroni.postgresql.config").ConfigHandler
    build_parameters = handler_class.primary_conninfo_params

    def build_relay_parameters(handler: object, member: Any) -> Any:
        parameters = build_parameters(handler, member)
        return parameters and parameters | upstreams[member.name]

    handler_class.primary_conninfo_params = build_relay_parameters
    install_fence_check()
    importlib.import_module("patroni.__main__").main()


if __name__ == "__main__":
    run_patroni()
