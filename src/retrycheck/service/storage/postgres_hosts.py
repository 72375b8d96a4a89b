"""Selects among the hosts of a PostgreSQL URL, of which one can be a deposed or a replaced node."""

import contextlib
import functools
import itertools
import logging
import time

import msgspec
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from retrycheck.cluster.addresses import join_address, split_address

# In the comment of the replicated store's database, it precedes the addresses that each node had.
HISTORY_PREFIX = "retrycheck nodes: "

_REFRESH_SECONDS = 1.0
_LOGGER = logging.getLogger(__name__)

# The host and the port.
Address = tuple[str, str]


class HostOrder:
    """`stalled_address` had the latest timeout, and `latest_address` the latest new connection."""

    def __init__(self, conninfo: str) -> None:
        self.stalled_address: Address | None = None
        self.latest_address: Address | None = None
        self._conninfo = conninfo
        self._lists = self._url_lists = {
            name: str(value).split(",")
            for name, value in conninfo_to_dict(conninfo).items()
            if name in ("host", "hostaddr", "port") and "," in str(value)
        }
        self.history_length = 0
        self._refresh_time = 0.0

    def build_conninfo(self) -> str:
        """Rotate the hosts so that `stalled_address` is the last."""
        lists = self._lists
        hosts = lists.get("host") or lists.get("hostaddr", [])
        addresses = itertools.zip_longest(hosts, lists.get("port", []))
        first_index = 0
        for count, (host, port) in enumerate(addresses, 1):
            if (stalled := self.stalled_address) and stalled == (host, port or stalled[1]):
                first_index = count
                break
        rotated = {
            n: ",".join(each[first_index:] + each[:first_index]) for n, each in lists.items()
        }
        return make_conninfo(self._conninfo, **rotated)

    def is_refresh_due(self) -> bool:
        """A process must learn each move before the last node that it knows is replaced."""
        is_due = time.monotonic() >= self._refresh_time + _REFRESH_SECONDS
        return is_due and self._url_lists.keys() == {"host", "port"}

    def follow_moves(self, comment: str | None, is_primary: bool) -> None:
        """Replace each address of the URL with the current one of its node. A standby can lag."""
        self._refresh_time = time.monotonic()
        if self._url_lists.keys() != {"host", "port"}:
            return
        history: list[list[str]] = []
        if comment and comment.startswith(HISTORY_PREFIX):
            with contextlib.suppress(msgspec.DecodeError):
                history = msgspec.json.decode(comment[len(HISTORY_PREFIX) :], type=list[list[str]])
        length = sum(map(len, history))
        if length == self.history_length or (length < self.history_length and not is_primary):
            return
        current = [addresses[-1] for addresses in history]
        moves = {old: each[-1] for each in history for old in each if old not in current}
        pairs = zip(self._url_lists["host"], self._url_lists["port"], strict=False)
        listed = (join_address(host, int(port or 0)) for host, port in pairs)
        addresses = [moves.get(address, address) for address in listed]
        hosts, ports = zip(*map(split_address, addresses), strict=True)
        self._lists = {"host": list(hosts), "port": list(map(str, ports))}
        self.history_length = length
        _LOGGER.info("the nodes of the store are at %s", ",".join(addresses))


@functools.cache
def get_host_order(conninfo: str) -> HostOrder:
    """All pools of a process share the result, so a server's requests follow its heartbeat."""
    return HostOrder(conninfo)
