"""Selects among the hosts of a PostgreSQL URL, of which a deposed primary can be one."""

import functools
import itertools

from psycopg.conninfo import conninfo_to_dict, make_conninfo

# The host and the port.
Address = tuple[str, str]


class HostOrder:
    """`stalled_address` had the latest timeout, and `latest_address` the latest new connection."""

    def __init__(self, conninfo: str) -> None:
        self.stalled_address: Address | None = None
        self.latest_address: Address | None = None
        self._conninfo = conninfo
        self._lists = {
            name: str(value).split(",")
            for name, value in conninfo_to_dict(conninfo).items()
            if name in ("host", "hostaddr", "port") and "," in str(value)
        }

    def build_conninfo(self) -> str:
        """Rotate the hosts so that `stalled_address` is the last."""
        hosts = self._lists.get("host") or self._lists.get("hostaddr", [])
        addresses = itertools.zip_longest(hosts, self._lists.get("port", []))
        for count, (host, port) in enumerate(addresses, 1):
            if (stalled := self.stalled_address) and stalled == (host, port or stalled[1]):
                rotated = {
                    name: ",".join(values[count:] + values[:count])
                    for name, values in self._lists.items()
                }
                return make_conninfo(self._conninfo, **rotated)
        return self._conninfo


@functools.cache
def get_host_order(conninfo: str) -> HostOrder:
    """All pools of a process share the result, so a server's requests follow its heartbeat."""
    return HostOrder(conninfo)
