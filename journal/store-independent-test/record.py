"""Injects faults under load, reads every confirmed write back, and checks the recorded history.

usage: PYTHONPATH=. python journal/store-independent-test/record.py DIRECTORY STORE SEED FAULT...
"""

import concurrent.futures
import functools
import json
import os
import random
import sys
import time
import traceback
from pathlib import Path

from clients import RETRIED_STATUSES, Clients
from faults import SYSTEMS
from oracle import print_summary
from replacements import Replacements

from tests.support.cluster import wait_until

RECOVERY_TIMEOUT_SECONDS = 120


def wait_for_writes(system, clients):
    """Wait until each server has confirmed new writes, and restart one that has exited."""
    start_index = len(clients.history)

    def has_recovered():
        for index, server in enumerate(system.servers):
            if server.process.poll() is not None:
                print("server", index, "exited with", server.process.returncode)
                system.start_servers(index)
        events = clients.history[start_index:]
        servers = [e["server"] for e in events if e["kind"] == "submit" and e["status"] == 202]
        return min(map(servers.count, (0, 1))) >= 12

    wait_until(has_recovered, RECOVERY_TIMEOUT_SECONDS)


def audit_writes(system, clients):
    end_time = time.time() + RECOVERY_TIMEOUT_SECONDS

    def repeat_request(send):
        for index in range(random.randrange(2), 10**6):
            event = send(system.servers[index % 2])
            is_unfinished = event["kind"] == "report" and event["status"] == 202
            if event["status"] not in RETRIED_STATUSES and not is_unfinished:
                return
            if time.time() > end_time:
                clients.record_event("timeout", time.time(), last=event)
                return
            time.sleep(0.2)

    for write in list(clients.unresolved_writes):
        repeat_request(functools.partial(clients.send_write, write=write))
    requests = [clients.read_head] * 4
    for run_id in clients.run_ids:
        for kind in ("report", "files"):
            requests.append(functools.partial(clients.read_run, kind=kind, run_id=run_id))
    for write in clients.writes:
        requests.append(functools.partial(clients.send_write, write=write, is_repetition=True))
        requests.append(functools.partial(clients.list_runs, key=write["key"]))
    time.sleep(1)
    for name, token in clients.tokens:
        requests.append(functools.partial(clients.use_token, name=name, token=token))
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(repeat_request, requests))


def record_history(directory, store_name, seed, fault_names):
    directory.mkdir()
    os.environ["STATE_DIRECTORY"] = str(directory / "admin-state")
    system_class = (SYSTEMS | {"replacements": Replacements})[store_name]
    with system_class(directory, random.Random(seed)) as system:
        system.start()
        clients = Clients(system.deployment, system.servers, seed)
        try:
            with clients:
                wait_for_writes(system, clients)
                for name in fault_names:
                    event = clients.record_event("fault", time.time(), name=name)
                    getattr(system, f"inject_{name}")()
                    wait_for_writes(system, clients)
                    print(f"{name}: {time.time() - event['start']:.0f} s", flush=True)
                    (directory / "history.json").write_text(json.dumps(list(clients.history)))
            audit_writes(system, clients)
        except Exception as error:
            traceback.print_exc(file=sys.stdout)
            clients.record_event("timeout", time.time(), error=repr(error))
            for path in getattr(getattr(system, "store", None), "path", directory).glob("*.log"):
                (directory / path.name).write_bytes(path.read_bytes())
        (directory / "history.json").write_text(json.dumps(clients.history))
        print_summary(clients.history)


if __name__ == "__main__":
    record_history(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4:])
