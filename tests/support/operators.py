"""An operator's procedures on real servers, which can have a log on a machine of their own."""

import contextlib
import json
import shutil
import urllib.error
import urllib.request
import uuid

from tests.service.test_lost_commits import empty_store
from tests.support.cluster import get_metric, kill_process_tree, run_command, wait_until
from tests.support.nodes import Deployment, Server

HIDE_OTHER_LOGS = """
from retrycheck.service.storage.acknowledgements import instances
instances.open_other_directory = lambda *_: None
"""


class Site(Deployment):
    """Each server has a name, under which it keeps its addresses and its log."""

    def __init__(self, store_url, directory, is_one_machine=False):
        super().__init__(store_url, directory)
        self.directory, self.servers = directory, {}
        self._prelude = "" if is_one_machine else HIDE_OTHER_LOGS

    def select_store(self, url):
        """The commands and the servers that start from now on use `url`."""
        self.store_url = self._environment["RETRYCHECK_STORE"] = url

    def get_log_path(self, name):
        return self.directory / f"{name}-log"

    def start_named_server(self, name, log_name=None, should_wait=True, prelude=""):
        """With an empty `log_name`, the server uses the default directory."""
        log_name = name if log_name is None else log_name
        options = [f"--log-dir={self.get_log_path(log_name)}"] * bool(log_name)
        server = self.servers[name] = self.servers.get(name) or Server(self)
        prelude += self._prelude
        self.start_server(*options, prelude=prelude, should_wait=should_wait, predecessor=server)
        return server

    def start_servers(self, *names):
        """Each of them can wait for the others."""
        servers = [self.start_named_server(name, should_wait=False) for name in names]
        for server in servers:
            wait_until(server.has_started)
        return servers

    def kill_servers(self, *names):
        for name in names:
            kill_process_tree(self.servers[name].process.pid)
            self.servers[name].process.wait()

    def stop_servers(self, *names):
        for name in names:
            self.servers[name].process.terminate()
        for name in names:
            assert self.servers[name].process.wait() == 0

    def delete_log(self, name):
        shutil.rmtree(self.get_log_path(name), ignore_errors=True)

    def call_admin(self, *arguments):
        result = self.run_admin(*arguments)
        assert result.returncode == 0, result.stderr
        return result.stdout

    def write_backup(self):
        self.call_admin("backup", path := self.directory / f"{uuid.uuid4().hex}.backup")
        return path

    def replace_store(self, backup_path, *options):
        empty_store(self)
        self.call_admin("restore", backup_path, *options)


def run_admin_on(store_url, *arguments):
    return run_command("admin", *arguments, f"--store={store_url}", text=True)


def read_probe(server, route):
    """Return the status and the body, or None while the server does not listen."""
    with contextlib.suppress(urllib.error.URLError, ConnectionError):
        try:
            with urllib.request.urlopen(f"{server.url}/{route}") as response:
                return response.status, json.load(response)
        except urllib.error.HTTPError as error:
            return error.code, json.load(error)
    return None


def wait_for_complete_log(server):
    wait_until(lambda: get_metric(server.url, "retrycheck_log_complete"))


def wait_for_decision(server):
    """Return True once the server has started, or False once it names a loss."""

    def read_decision():
        status, reply = read_probe(server, "healthz") or (None, {})
        return (status == 200 or reply.get("code") == "data_lost") and status

    return wait_until(read_decision) == 200
