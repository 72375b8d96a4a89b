# Overload over TLS

- **Found by.** The measurements of [the earlier fix](bug-overload-collapse.md), and an independent test under load, by a model.
- **Symptom.** At ten times the capacity, runs ended at a third of it, and a quarter to a half of all attempts got no reply.
- **Cause.** Handshakes ran on four threads of the server. Each call into OpenSSL and each system call hands over the GIL, so the event
  loop got 40% of a core while it was never idle, and the store's threads got less.
- **Fix.** Up to four child processes terminate TLS with asyncio's own transports, which replace the hand-written record layer. The server still
  accepts, orders and bounds the connections, and passes each on over one socket that all children read. It keeps the client's socket, so
  it can end a connection in any state, and a publication sees at once that its client has gone. A supervisor, forked before any thread,
  restarts the children with the loaded certificate. If it and all of them die, the server stops.
- **Cost.** Five more processes, which share most of their memory. Two descriptors for each connection in the server, so a low limit on
  open files allows half as many. A failed handshake gets no TLS alert, as in release 34d13c1. A stop takes up to 2 s longer.
- **Test.** `tests/service/test_connections.py`

## Measurements

The load is that of the earlier entry, for 30 s, except that a client now obeys `Connection: close`. That removed the 1,900 attempts
without a reply of the plain runs. The versions alternated, at load averages of 22 to 30 on 32 cores.

| Version | Capacity, runs/s | At ten times that | Refusals; attempts without a reply | Slowest run of the other submitter, s |
|---|---|---|---|---|
| Threads | 39 | 11.8 | 8,338; 14,791 | 8.0 |
| Processes | 24 | 18.3 | 7,928; 113 | 0.9 |
| Threads | 30 | 10.0 | 9,184; 4,302 | 7.6 |
| Processes | 25 | 16.2 | 8,383; 587 | 1.0 |
| Threads | 29 | 8.5 | 8,081; 9,372 | 5.6 |
| Processes | 27 | 19.3 | 8,877; 37 | 0.5 |
| The newer commit, plain | 28 | 19.8 | 9,055; 1 | 1.8 |
| Processes, 40 s; each had up to 65 MiB, with the shared pages | 40 | 23.3 | 16,578; 268 | 1.1 |
| Processes, 150 s | 42 | 24.4 | 60,665; 277 | 1.5 |

The commits also differ in the checker, so their capacities are no comparison of the two designs. At a load average of 56, the server's
main thread got a third of a core, and the processes gave 15 of 35 runs/s with 19,731 attempts without a reply: they help only if there are cores for them.

## The review of the hand-written layer

No fault of confidentiality or integrity was found in it. By reading, it delivered buffered records after `pause_reading`, its test for a closed
client treated any half-close after a ClientHello as an abort, and it lacked most methods of a transport.

## Options

| Option | Result |
|---|---|
| The children accept connections themselves | Rejected: each would need the limits, and an orphan would hold the port |
| Children that load the certificate when they start | Rejected: a restart would fail after the key file is removed, or ask for its passphrase |
| No limit in the children | Rejected: asyncio waits for the client's `close_notify`, after the server has stopped counting the connection |

## A burst under a low limit on open files

`test_polls_of_one_submitter_leave_connections_under_a_low_limit_on_open_files` failed twice on a loaded machine. With 256 descriptors, only 32
sockets could be pending, so a burst was dropped although 128 connections were free. Pending sockets now also use the descriptors that connections leave.

## Memory in longer runs

With at most 4,000 clients at a time, a plain run of 780 s showed the replacement of the planner at 1 GiB. By the deep sizes of the caches' entries, a run adds 8 KB to the server's
report cache (full after 9,000 runs), 2 KB to its forwarded frames (7,500 runs) and 1.6 KB to its manifest caches (100,000 runs). With these caches at a hundredth of their sizes,
over TLS, the server still grew from 124 to 141 MiB between 3,300 and 12,800 runs. That remainder was not traced, so a slow leak is not excluded.

## Handshakes without CPU (open)

A hint is an HTTP reply, so each needs a handshake. A prototype let the server's own loop take up to 16 handshakes whenever the TLS processes were
saturated. The server and its children had one core of a busy machine, and got 500 new connections a second for 10 s, each with a timeout of 3 s.
Of 5,000 attempts, 2,021 and 2,423 got a reply without it, and 2,368 and 2,338 with it. It was dropped: it adds no CPU, and returns the
handshakes to the loop that executes the runs. `test_client_gets_a_hint_while_the_tls_processes_get_no_cpu` stays an expected failure.
