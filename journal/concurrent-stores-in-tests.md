# How many replicated stores the tests run at once

## Problem

The tests of the replicated store sorted last, so up to 21 of them started together at the end of a run, each with three etcd, Patroni and PostgreSQL processes under production timeouts.
Several assert that no node restarts, and a failure printed only the last 20,000 characters of each log.

## Options

117 of the 216 tests in `tests/store` take over 5 s, and all take 3,460 s together (six processes, on a loaded machine with 32 cores).

| Limit | Least time for those tests |
|---|---|
| Two stores, as a review proposed | 29 minutes, more than the aim for the whole run |
| **One for each six cores, so five** | 12 minutes, beside the other tests |

A lock alone would leave most processes blocked at the end. So these tests also begin the shares of five processes, and the lock matters only once idle processes steal them.
The lock is the name of an abstract socket, which leaves no file and ends with its process. No timeout was raised, and no retry added.
