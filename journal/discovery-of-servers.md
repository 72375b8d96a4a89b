# Workers and clients learn of servers

A worker served only the servers on its command line, so a new server needed a restart of every worker.

| Source of the list | Result |
|---|---|
| DNS with several records | Needs an operator's zone, and says nothing about versions or draining |
| Workers read the store | They must not have its password |
| Gossip among servers | The store already has a row for each live server, with a heartbeat |
| Each server repeats the rows of its last heartbeat | Chosen. It costs two columns, and a message when the list changes |

What could go wrong, and the rule for each:

- **One server under two addresses,** a configured one and its own. The second connection replaced the first, which then replaced the second. The server now speaks first, with its name,
  and a worker that already serves it closes the connection. A server that was once reached at a configured address is not dialled at another, so a proxy stays in use.
- **All configured servers are replaced, and a worker process restarts.** It saves the list, together with its configured addresses, so that a reused directory leads to no other cluster.
- **The list is empty during an outage.** A worker forgets a server only while another one names a list without it.
- **A client's token goes to a wrong host,** as when a tunnel hides that `127.0.0.1` means another machine. A client accepts a list only if it starts with the URL that the client used, and only URLs of that scheme.

The number and the addresses of store nodes stay fixed. The gate, the vote and the cold start are each argued for exactly three nodes, and a host name can already move to another machine.
