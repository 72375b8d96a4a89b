"""Mutated requests get a documented reply, and never an internal error or a damaged project."""

import copy
import json
import uuid
from urllib.parse import quote, urlencode

import pytest

from tests.support.api import Api
from tests.support.fuzzing import JSON_ATOMS, create_generator, mutate_frame, mutate_json

MUTATION_COUNT = 300
COMPONENT_PATH = "/v1/projects/{project}/components/{component}"
TEXTS = ["", ".", "..", "a/../b", "/a", "\0", "\ud800", "é", "'", "%", "=", "a=\n", "a" * 2000]
TEXTS += ["-1", "1e999", "nan", "0" * 64, "run-" + "0" * 24, "services: [", "bounds: 1"]
FILES = {
    "a.yaml": "topics: {t: {fields: {id: string}, identity: id}}",
    "b/c.yaml": "services: {s: {operations: {o: {subscribe: t, steps: []}}}}",
}
SETTINGS = {
    "options": {"select": ["*"], "bounds": {"retries": 1}, "use_cache": True},
    "deadline_seconds": 5,
    "labels": {"key": "value"},
}


@pytest.fixture
def project():
    return uuid.uuid4().hex


@pytest.fixture
def api(cluster, project):
    return Api(cluster.url, cluster.create_token(project, f"--scope=publish:{project}/own"))


@pytest.fixture
def run_id(api, project):
    body = {"files": FILES}
    return api.call("POST", COMPONENT_PATH, body, project=project, component="own")[1]["run"]["id"]


def iter_mutated_bodies(name, template, atoms):
    rng = create_generator(name)
    for _ in range(MUTATION_COUNT):
        body = copy.deepcopy(template)
        mutate_json(body, rng, rng.choice([JSON_ATOMS, TEXTS, atoms]))
        if isinstance(members := body.get(rng.choice(["files", "labels"] + [""] * 6)), dict):
            members[rng.choice(TEXTS)] = rng.choice(TEXTS)
        content = json.dumps(body).encode()
        yield mutate_frame(content, rng) if rng.random() < 0.1 else content


def test_mutated_publication_leaves_a_valid_head(api, project, run_id):
    template = {"files": FILES, "is_removal": False, **SETTINGS}
    statuses = {
        api.call("POST", COMPONENT_PATH, body, project=project, component="own")[0]
        for body in iter_mutated_bodies("publication", template, [run_id, True])
    }
    assert {200, 400} <= statuses <= {200, 400, 404, 413}
    head_id = api.call("GET", "/v1/projects/{project}", project=project)[1]["run"]
    assert api.get_report(head_id)[0] == 200
    assert all(name.startswith("own/") and ".." not in name for name in api.get_files(head_id))


@pytest.mark.parametrize("is_partial", [False, True])
def test_mutated_submission_is_refused_or_ends(api, project, run_id, is_partial):
    target = {"project": project, "component": "own"}
    if is_partial:
        target = {"base": run_id, "is_partial": True, "removed": ["own/a.yaml", "own/b/c.yaml"]}
    statuses = set()
    for body in iter_mutated_bodies("submission", {"files": FILES, **target, **SETTINGS}, [run_id]):
        status, reply = api.call("POST", "/v1/runs", body)
        statuses.add(status)
        if status == 202:
            assert api.get_report(reply["id"])[1].get("code") in (None, "invalid_model")
    assert {202, 400} <= statuses <= {202, 400, 404, 413}


def test_mutated_names_and_parameters_are_answered_or_refused(api, project, run_id):
    rng, statuses = create_generator("parameters"), set()
    values = [text.encode(errors="surrogatepass") for text in (*TEXTS[3:], *[project, run_id] * 5)]
    paths = [path for path, item in api.document["paths"].items() if "get" in item and "v1" in path]
    for _ in range(2 * MUTATION_COUNT):
        keys = rng.sample(["project", "component", "label", "limit", "before", "base"], 2)
        query = "?" + urlencode([(key, rng.choice(values)) for key in keys[: rng.randrange(3)]])
        names = {key: quote(rng.choice(values), safe="") for key in ("project", "run_id")}
        statuses.add(api.call("GET", rng.choice(paths), query=query, **names)[0])
    assert statuses == {200, 400, 404}
