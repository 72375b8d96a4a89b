"""Patroni's `pre_promote` script, which exits with 0 if the supervisor allows the promotion.

It delays every failover, so it runs by its path and imports only the standard library. The wrapper
of `pg_rewind` runs it too, with `REWIND_ROUTE`.
"""

import http.client
import ssl
import sys

PROMOTION_ROUTE = "/promotion"
REWIND_ROUTE = "/rewind"


def request_permission(
    host: str, port: str, authority_path: str, identity_path: str, route: str
) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(authority_path)
    context.load_cert_chain(identity_path)
    connection = http.client.HTTPSConnection(host, int(port), context=context)
    connection.request("POST", route)
    return connection.getresponse().status == http.HTTPStatus.OK


if __name__ == "__main__":
    sys.exit(0 if request_permission(*sys.argv[1:]) else 1)
