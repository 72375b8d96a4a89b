"""Concurrent clients that record each request and its reply. They judge nothing."""

import base64
import collections
import hashlib
import http.client
import itertools
import json
import random
import threading
import time
import uuid

from tests.support.models import REPOSITORY_ROOT
from tests.support.nodes import PROVEN_MODEL, get_causes

TIMEOUT_SECONDS = 6
PROJECT_PATH = "/v1/projects/shop"
COMPONENT_WEIGHTS = {"orders": 16, "billing": 4, "stock": 2, "mail": 1}
RETRIED_STATUSES = (None, 408, 429, 500, 503)
_MODEL = PROVEN_MODEL.read_text()
_FAULTY_MODEL = (REPOSITORY_ROOT / "examples/double_charge.yaml").read_text()


def compute_digest(content):
    return hashlib.sha256(content).hexdigest()[:16]


def create_model(name):
    """The comment is long enough for PostgreSQL to store the file outside its row."""
    text = _MODEL.replace("ledger", f"s{name}").replace("payments", f"t{name}")
    return f"{text}# {random.randbytes(random.choice([8, 8, 3000])).hex()}\n"


class Clients:
    """A status of None stands for a timeout or a lost connection."""

    def __init__(self, deployment, servers, seed):
        self.history, self.run_ids, self.writes = [], [], []
        self.tokens = []
        self.unresolved_writes = collections.deque()
        self.stop_event = threading.Event()
        self._deployment, self._servers = deployment, servers
        self._token = deployment.create_token("load", "--scope=publish:*/*")
        self._busy_models = [create_model(f"busy{index}") for index in range(3)]
        self._commit_numbers = itertools.count(1)
        self._threads = [
            threading.Thread(target=self._run_client, args=[random.Random(seed * 10 + index)])
            for index in range(8)
        ]
        self._threads.append(threading.Thread(target=self._run_operator))

    def __enter__(self):
        for thread in self._threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        for thread in self._threads:
            thread.join()

    def record_event(self, kind, start_time, **fields):
        self.history.append({"kind": kind, "start": start_time, "end": time.time(), **fields})
        return self.history[-1]

    def send_request(self, server, kind, path, body=None, token=None, **fields):
        headers = {"Authorization": f"Bearer {token or self._token}"}
        if "key" in fields:
            headers["Idempotency-Key"] = fields["key"]
        start_time, status, reply = time.time(), None, None
        connection = http.client.HTTPConnection("127.0.0.1", server.port, TIMEOUT_SECONDS)
        try:
            method, text = ("GET", None) if body is None else ("POST", json.dumps(body))
            connection.request(method, path, text, headers)
            response = connection.getresponse()
            content, status = response.read(), response.status
            reply = json.loads(content)
            if status == 200 and kind == "report":
                reply, fields["causes"] = compute_digest(content), get_causes(content)
            elif status == 200 and kind == "files":
                reply = {n: compute_digest(base64.b64decode(t)) for n, t in reply["files"].items()}
            elif status == 200 and kind == "listing":
                reply = [run["id"] for run in reply["runs"]]
        except (OSError, http.client.HTTPException):
            status = None
        finally:
            connection.close()
        fields |= {"server": self._servers.index(server), "status": status, "reply": reply}
        return self.record_event(kind, start_time, **fields)

    def send_write(self, server, write, is_repetition=False):
        event = self.send_request(server, **write)
        if event["status"] in RETRIED_STATUSES and not is_repetition:
            self.unresolved_writes.append(write)
        elif event["status"] in (200, 202) and not is_repetition:
            self.writes.append(write)
            if run_id := event["reply"].get("run", event["reply"]).get("id"):
                self.run_ids.append(run_id)
        return event

    def read_run(self, server, kind, run_id):
        suffix = {"run": "", "report": "/report?wait=1", "files": "/files"}[kind]
        return self.send_request(server, kind, f"/v1/runs/{run_id}{suffix}", run=run_id)

    def list_runs(self, server, key):
        return self.send_request(server, "listing", f"/v1/runs?label=key%3D{key}", label=key)

    def read_head(self, server):
        event = self.send_request(server, "project", PROJECT_PATH)
        if event["status"] == 200:
            return self.read_run(server, "files", event["reply"]["run"])
        return event

    def use_token(self, server, name, token):
        return self.send_request(server, "token", "/v1/runs?limit=1", token=token, name=name)

    def _create_submission(self, rng):
        key = uuid.uuid4().hex
        text = rng.choice(self._busy_models) if rng.random() < 0.5 else create_model(key)
        if is_faulty := rng.random() < 0.15:
            text = _FAULTY_MODEL.replace("billing", f"s{key}")
        body = {"files": {"model.yaml": text}, "labels": {"key": key}}
        write = {"kind": "submit", "path": "/v1/runs", "body": body, "key": key}
        return write | {"digest": compute_digest(text.encode()), "is_faulty": is_faulty}

    def _create_publication(self, rng):
        """A quarter are jobs that run again for an earlier commit, and some are removals."""
        (component,) = rng.choices(list(COMPONENT_WEIGHTS), COMPONENT_WEIGHTS.values())
        number = next(self._commit_numbers) * 100
        if rng.random() < 0.25:
            number = max(number - rng.randrange(100, 900), 1)
        key = uuid.uuid4().hex
        revision = {"commit": f"{number:040x}", "committed_at": 10**9 + number}
        body, digest = {"revision": revision, "labels": {"key": key}}, None
        if component != "orders" and rng.random() < 0.4:
            body["is_removal"] = True
        else:
            body["files"] = {"model.yaml": (text := create_model(component) + f"# {key}\n")}
            digest = compute_digest(text.encode())
        write = {"kind": "publish", "path": f"{PROJECT_PATH}/components/{component}", "body": body}
        return write | {"key": key, "component": component, "commit": number, "digest": digest}

    def _run_client(self, rng):
        def select_item(items):
            """Most requests concern the latest items, which a lost tail affects."""
            age = int(rng.paretovariate(0.5)) - 1
            return items[-1 - age % len(items)]

        while not self.stop_event.wait(rng.expovariate(6)):
            server, choice = rng.choice(self._servers), rng.random()
            if choice < 0.25 or not self.run_ids:
                try:
                    write = self.unresolved_writes.popleft()
                except IndexError:
                    create = self._create_submission if choice > 0.06 else self._create_publication
                    write = create(rng)
                self.send_write(server, write)
            elif choice < 0.33:
                self.send_write(server, select_item(self.writes), is_repetition=True)
            elif choice < 0.72:
                kind = rng.choice(["run", "report", "report", "files"])
                self.read_run(server, kind, select_item(self.run_ids))
            elif choice < 0.80:
                self.list_runs(server, select_item(self.writes)["key"])
            elif choice < 0.88:
                self.read_head(server)
            elif choice < 0.90:
                path = f"/v1/runs/{(run_id := self.run_ids[-1])}/cancel"
                self.send_request(server, "cancel", path, body={}, run=run_id)
            elif self.tokens:
                self.use_token(server, *select_item(self.tokens))

    def _run_operator(self):
        """Create tokens, and revoke two of three."""
        for index in itertools.count():
            if self.stop_event.wait(1):
                return
            name, start_time = f"user{index}", time.time()
            result = self._deployment.run_admin("create-token", name)
            self.record_event("create-token", start_time, name=name, code=result.returncode)
            if result.returncode != 0:
                continue
            self.tokens.append((name, result.stdout.strip()))
            if index % 3:
                start_time = time.time()
                result = self._deployment.run_admin("revoke-token", name)
                self.record_event(
                    "revoke-token", start_time, name=name, code=result.returncode, log=result.stderr
                )
