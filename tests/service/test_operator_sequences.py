"""Seeded sequences of an operator's procedures and of faults, against a record of the replies.

After each step, every reply but 503 must agree with the record. `RETRYCHECK_SEED` selects the first
seed, and `RETRYCHECK_SEQUENCE_COUNT` the number of sequences.
"""

import contextlib
import copy
import os
import random
import time
import uuid
from dataclasses import dataclass, field

import pytest

from retrycheck.service.http.authentication import REVOCATION_DELAY_SECONDS
from tests.service.test_lost_commits import empty_store
from tests.support.acknowledged_writes import create_model
from tests.support.api import Api
from tests.support.cluster import wait_until
from tests.support.operators import Site, wait_for_complete_log, wait_for_decision
from tests.support.stores import Store

FIRST_SEED = int(os.environ.get("RETRYCHECK_SEED", "0"))
SEQUENCE_COUNT = int(os.environ.get("RETRYCHECK_SEQUENCE_COUNT", "2"))
STEP_COUNT = 10
NAMES = ("a", "b", "c")
PROJECT = "/v1/projects/{project}"


@dataclass
class Record:
    """What the service has confirmed."""

    reports: dict = field(default_factory=dict)
    components: set = field(default_factory=set)
    version: int = 0
    revoked_tokens: list = field(default_factory=list)


class Sequence:
    def __init__(self, site, postgres, seed):
        self._site, self._postgres, self._random = site, postgres, random.Random(seed)
        self._token = site.create_token("publisher", "--scope=publish:*/*")
        self._record, self._backups = Record(), []
        self._running = set()
        self.start_all_servers()
        self.write_rows()
        self.take_backup()

    def run_step(self, steps):
        step = self._random.choice(steps)
        print(f"step {step.__name__}, with the servers {sorted(self._running)}", flush=True)
        step(self)
        for name in sorted(self._running):
            wait_for_decision(self._site.servers[name])
            self._check_replies(name)
        self.write_rows()

    def verify_recovery(self):
        self.start_all_servers()
        for name in NAMES:
            wait_until(lambda name=name: self._check_replies(name))

    def write_rows(self):
        """A server that waits for the log of another one must confirm nothing."""
        for name in self._random.sample(sorted(self._running), len(self._running)):
            if (api := self._connect(name, self._token)) is None:
                continue
            component, body = f"c{uuid.uuid4().hex}", {"files": {"a.yaml": create_model()}}
            path = f"{PROJECT}/components/{{component}}"
            status, reply = api.call("POST", path, body, project="shop", component=component)
            if status != 503:
                assert reply["version"] > self._record.version
                self._record.version = reply["version"]
                self._record.components.add(component)
                wait_until(lambda api=api, run=reply["run"]: api.get_report(run["id"])[0] == 200)
                self._record.reports[reply["run"]["id"]] = api.content

    def revoke_token(self):
        name = self._random.choice(NAMES)
        option, submitter = f"--log-dir={self._site.get_log_path(name)}", uuid.uuid4().hex
        token = self._site.run_admin("create-token", submitter, option).stdout.strip()
        if token and self._site.run_admin("revoke-token", submitter, option).returncode == 0:
            self._record.revoked_tokens.append(token)
            time.sleep(REVOCATION_DELAY_SECONDS)

    def take_backup(self):
        path = self._site.directory / f"{uuid.uuid4().hex}.backup"
        if self._site.run_admin("backup", path).returncode == 0:
            self._backups.append((path, copy.deepcopy(self._record)))

    def restart_some_servers(self):
        self._end_servers(self._select_names(self._running))
        self._start_servers(self._select_names(set(NAMES) - self._running))

    def start_all_servers(self):
        self._start_servers(set(NAMES) - self._running)
        for name in NAMES:
            wait_until(self._site.servers[name].has_started)

    def lose_store(self):
        """The latest backup is still at its path."""
        self._end_servers(self._select_names(self._running))
        empty_store(self._site)
        self._start_servers(self._select_names(set(NAMES) - self._running))

    def restore_backup(self):
        self._end_servers(self._running)
        self._site.replace_store(self._random.choice(self._backups)[0])
        self._start_servers(self._select_names(NAMES))

    def move_store(self):
        """The servers restart one at a time, and those on the old store still confirm writes."""
        self.verify_recovery()
        self.take_backup()
        if self._random.random() < 0.5:
            self._site.select_store(self._postgres.get_url(self._postgres.create_database()))
        else:
            self._site.select_store(f"sqlite:{self._site.directory / uuid.uuid4().hex}")
        self._site.call_admin("restore", self._backups[-1][0])
        for name in self._random.sample(NAMES, len(NAMES)):
            self.write_rows()
            self._end_servers([name])
            self._start_servers([name])
            wait_for_decision(self._site.servers[name])

    def reset_store(self):
        self.verify_recovery()
        self._end_servers(self._running)
        path, record = self._random.choice(self._backups)
        self._site.replace_store(path, "--discard-later-writes")
        record.revoked_tokens = self._record.revoked_tokens
        self._record, self._backups = record, []
        self.start_all_servers()
        self.take_backup()

    def lose_log(self):
        self.verify_recovery()
        self._end_servers([name := self._random.choice(NAMES)])
        self._site.delete_log(name)
        self.start_all_servers()
        self._wait_for_logs()
        self.take_backup()
        # An earlier backup names the lost log, and so needs `accept-loss`.
        del self._backups[:-1]

    def downgrade_servers(self):
        """A release without a log writes neither a record nor rows of `run_index`."""
        self.verify_recovery()
        self._end_servers(self._running)
        report = next(iter(self._record.reports.values()))
        with contextlib.closing(Store(self._site.store_url)) as store:
            run_id = store.finish_run([report])
            store.query("DELETE FROM run_index WHERE run_id = ?", run_id)
        self._record.reports[run_id] = report
        self.start_all_servers()
        self._wait_for_logs()

    def _wait_for_logs(self):
        for name in NAMES:
            wait_for_complete_log(self._site.servers[name])

    def _select_names(self, names):
        return self._random.sample(sorted(names), self._random.randint(bool(names), len(names)))

    def _start_servers(self, names):
        for name in sorted(names):
            self._site.start_named_server(name, should_wait=False)
            self._running.add(name)

    def _end_servers(self, names):
        for name in sorted(names):
            wait_for_decision(self._site.servers[name])
        for name in sorted(names):
            self._random.choice([self._site.kill_servers, self._site.stop_servers])(name)
            self._running.remove(name)

    def _connect(self, name, token):
        server = self._site.servers[name]
        return Api(server.url, token) if server.has_started() else None

    def _check_replies(self, name):
        """Return whether the server has refused no request."""
        if (api := self._connect(name, self._token)) is None:
            return False
        status, project = api.call("GET", PROJECT, project="shop")
        if status == 503:
            return False
        components = {component["name"] for component in project["components"]}
        assert (project["version"], components) == (self._record.version, self._record.components)
        statuses = {
            self._connect(name, t).call("GET", "/v1/runs")[0] for t in self._record.revoked_tokens
        }
        assert statuses <= {401, 503}
        for run_id, report in self._record.reports.items():
            statuses.add(status := api.get_report(run_id)[0])
            assert status == 503 or (status, api.content) == (200, report)
        return 503 not in statuses


HARMLESS_STEPS = (
    *(Sequence.revoke_token, Sequence.take_backup, Sequence.restart_some_servers),
    *(Sequence.start_all_servers, Sequence.lose_log, Sequence.downgrade_servers),
)
STORE_STEPS = (
    *(Sequence.lose_store, Sequence.restore_backup),
    *(Sequence.move_store, Sequence.reset_store),
)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEQUENCE_COUNT))
def test_no_reply_lacks_a_confirmed_write(postgres, tmp_path, seed):
    url = postgres.get_url(postgres.create_database()) if seed % 2 else f"sqlite:{tmp_path}/store"
    with Site(url, tmp_path) as site:
        sequence = Sequence(site, postgres, seed)
        for index in range(STEP_COUNT):
            sequence.run_step(STORE_STEPS if index % 2 else HARMLESS_STEPS)
        sequence.verify_recovery()
