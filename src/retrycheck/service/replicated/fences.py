"""Keeps the leader key from every node whose timeline a promotion has ended.

Patroni tests the timeline before it writes the key, and not at all when it renews a key that has
vanished. After a stall, a deposed primary could therefore lead again. So each promotion creates a
*fence* in etcd for both other nodes, and a node's Patroni writes the key only in a transaction that
requires the absence of its fence. The supervisor deletes the fence once it has a later timeline.

If the candidate dies before another node sees its timeline, the two fenced nodes *abandon* that
timeline: they replace their fences with one for the candidate, and the next promotion skips the
number. The vote keeps every confirmed commit, as in any promotion. A node that has the history
file of that timeline, but none of its WAL, first deletes the file and restarts its PostgreSQL.

The standbys also fence a leader that they depose for its silence, because its Patroni may still run
and would take the key again. That fence has `SUSPICION_TIMELINE`, so the node's supervisor deletes
it as soon as a standby stops suspecting it. Until then, no election waits for that node.

Patroni's process loads this module, so it imports only the standard library.
"""

import base64
import importlib
from collections.abc import Mapping
from typing import Any

SCOPE = "retrycheck"
FENCE_PREFIX = "fences/"
# It precedes every timeline of PostgreSQL.
SUSPICION_TIMELINE = 0


def encode_key(key: str) -> str:
    return base64.b64encode(f"/service/{SCOPE}/{key}".encode()).decode()


def decode_timeline(entry: Mapping[str, str]) -> int:
    return int(base64.b64decode(entry["value"]))


def install_fence_check() -> None:
    """Make each write of the leader key by this process's Patroni conditional on its fence."""
    client_class = importlib.import_module("patroni.dcs.etcd3").Etcd3Client
    call_rpc = client_class.call_rpc

    def call_fenced_rpc(client: object, method: str, fields: Any, retry: object = None) -> Any:
        puts = [each.get("request_put") for each in fields.get("success", ())]
        entry = next((put for put in puts if put and put["key"] == encode_key("leader")), None)
        if entry is None:
            return call_rpc(client, method, fields, retry)
        fence = encode_key(FENCE_PREFIX + base64.b64decode(entry["value"]).decode())
        transaction = {
            "compare": [{"key": fence, "target": "CREATE", "create_revision": "0"}],
            "success": [{"request_txn": fields}],
        }
        reply = call_rpc(client, method, transaction, retry)
        if not reply.get("succeeded"):
            return reply
        return reply["responses"][0]["response_txn"] | {"header": reply["header"]}

    client_class.call_rpc = call_fenced_rpc


def install_election_filter() -> None:
    """Keep this process's Patroni from deferring to a deposed leader, which cannot take the key."""
    election_class = importlib.import_module("patroni.ha").Ha
    fetch_statuses = election_class.fetch_nodes_statuses

    def is_deposed(dcs: Any, name: str) -> bool:
        selection = {"key": encode_key(FENCE_PREFIX + name), "serializable": True}
        entries = dcs.retry(dcs._client.call_rpc, "/kv/range", selection).get("kvs", ())
        return any(decode_timeline(entry) == SUSPICION_TIMELINE for entry in entries)

    def fetch_candidate_statuses(election: Any, members: list[Any]) -> Any:
        candidates = [member for member in members if not is_deposed(election.dcs, member.name)]
        return fetch_statuses(election, candidates)

    election_class.fetch_nodes_statuses = fetch_candidate_statuses
