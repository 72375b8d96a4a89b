import itertools

import pytest

from benchmarks.company import generate_company, iter_edits
from retrycheck.forks import map_in_forks
from retrycheck.model.linking.memo import Memo
from retrycheck.model.linking.snapshots import decode_snapshot, encode_snapshot
from retrycheck.model.loader import ModelLoader
from retrycheck.schema.values import compute_digest
from tests.support.fuzzing import create_generator, mutate_frame
from tests.support.model_texts import build_text, get_diagnostics, load_files, load_or_diagnose

FILES = {
    "topics.yaml": "topics: {scans: {fields: {id: string, kind: [a, b]}, identity: id}}",
    "externals.yaml": "externals: {mail: {idempotency: none, outcomes: [ok, bounced]}}",
    "tracking.yaml": """\
services:
  tracking:
    operations:
      lookup: {request: {fields: {id: string}, identity: id}, steps: [{return: found}]}
      purge: {request: {fields: {id: string}, identity: id}, steps: [{return: purged}]}
""",
    "alerts.yaml": """\
services:
  alerts:
    operations:
      send:
        subscribe: scans
        steps:
          - {call: mail, as: sent}
          - {call: tracking.lookup, values: {id: input.id}, as: result}
          - {if: input.kind == b or sent.outcome == bounced or result.outcome == found, then: []}
""",
    "runtime.yaml": "runtime: {operations: {alerts.send: {routing: {key: kind}}}}",
}


def replace_text(name, old, new):
    assert old in FILES[name]
    return {**FILES, name: FILES[name].replace(old, new)}


@pytest.fixture(scope="module")
def company():
    return generate_company(5, 0.05, wide_share=0)


def test_edit_keeps_identity_of_everything_else():
    loader = ModelLoader()
    old = load_files(FILES, loader)
    new = load_files(replace_text("tracking.yaml", "purged", "erased"), loader)
    assert new.model.content_hash != old.model.content_hash
    assert new.model.services["tracking"].digest != old.model.services["tracking"].digest
    assert new.model.services["alerts"] is old.model.services["alerts"]
    assert new.model.get_operation("tracking.lookup") is old.model.get_operation("tracking.lookup")
    assert new.model.topics["scans"] is old.model.topics["scans"]
    assert new.model.externals["mail"] is old.model.externals["mail"]
    assert new.model.facts is old.model.facts
    assert new.locations["tracking.lookup"] is old.locations["tracking.lookup"]


def test_comment_moves_locations_and_keeps_declarations():
    loader = ModelLoader()
    old = load_files(FILES, loader)
    new = load_files({name: "# comment\n" + text for name, text in FILES.items()}, loader)
    assert new.model.content_hash == old.model.content_hash
    assert new.model.services["alerts"] is old.model.services["alerts"]
    assert new.model.topics["scans"] is old.model.topics["scans"]
    assert (
        old.locations["alerts.send"].operation.line,
        new.locations["alerts.send"].operation.line,
    ) == (4, 5)


@pytest.mark.parametrize(
    ("name", "old", "new"),
    [
        ("topics.yaml", "[a, b]", "[a, c]"),
        ("topics.yaml", "scans", "events"),
        ("topics.yaml", "kind", "type"),
        ("topics.yaml", "topics: {", "topics: {{"),
        ("externals.yaml", "bounced", "deferred"),
        ("tracking.yaml", "found", "located"),
        ("tracking.yaml", "id: string", "id: int"),
        ("tracking.yaml", "lookup", "find"),
        ("alerts.yaml", "send:", "notify:"),
    ],
)
def test_edit_invalidates_cached_users_in_other_files(name, old, new):
    loader = ModelLoader()
    valid = load_files(FILES, loader)
    edited = replace_text(name, old, new)
    assert get_diagnostics(edited, loader) == get_diagnostics(edited)
    assert get_diagnostics(edited, loader) == get_diagnostics(edited)
    assert load_files(FILES, loader) == valid


def test_error_hidden_by_unparsable_file_is_reported_after_that_is_fixed():
    loader = ModelLoader()
    files = {"a.yaml": build_text("- {read: missing, key: x}")}
    assert len(get_diagnostics({**files, "b.yaml": "{"}, loader)) == 1
    assert [diagnostic.code for diagnostic in get_diagnostics(files, loader)] == ["unknown-name"]


def test_true_and_one_have_different_hashes():
    loader = ModelLoader()
    hashes = {
        load_files({"a.yaml": build_text(f"- let: {{v: {text}}}")}, loader).model.content_hash
        for text in ("1", "true", "\"'1'\"")
    }
    assert len(hashes) == 3


def digest_hashed_content(model):
    operations = [service.operations for service in model.services.values()]
    others = [(service.tables, service.acceptances) for service in model.services.values()]
    return compute_digest((operations, others, model.topics, sorted(model.facts.items())))


def test_reload_equals_cold_load_after_each_company_edit(company):
    loader = ModelLoader()
    base = loader.load(company.files).model
    for edit in itertools.islice(iter_edits(company, 1), 40):
        files = {**company.files, **edit.changed_files}
        warm, cold = loader.load(files), ModelLoader().load(files)
        assert warm == cold
        assert (warm.model.content_hash == base.content_hash) == (
            digest_hashed_content(warm.model) == digest_hashed_content(base)
        )


def test_snapshot_restores_all_work(company):
    loader = ModelLoader()
    expected = loader.load(company.files)
    assert loader.caches.get_computed_fraction() == 1
    restored = ModelLoader(decode_snapshot(encode_snapshot(loader.caches, "v1"), "v1"))
    assert restored.load(company.files) == expected
    assert restored.caches.get_computed_fraction() == 0


def test_corrupt_or_foreign_snapshot_is_discarded():
    loader = ModelLoader()
    load_files(FILES, loader)
    snapshot = encode_snapshot(loader.caches, "v1")
    assert len(decode_snapshot(snapshot, "v1").files) == len(FILES)
    assert len(decode_snapshot(snapshot, "v2").files) == 0
    for corrupt in (b"", snapshot[:7], snapshot[:-1], snapshot.replace(b"found", b"fooed")):
        assert len(decode_snapshot(corrupt, "v1").files) == 0


def test_mutated_snapshot_is_discarded():
    loader = ModelLoader()
    load_files(FILES, loader)
    snapshot, rng = encode_snapshot(loader.caches, "v1"), create_generator("snapshot")
    mutants = [snapshot[:size] for size in range(len(snapshot))]
    mutants += [mutate_frame(snapshot, rng) for _ in range(2000)]
    assert not any(decode_snapshot(m, "v1").files for m in mutants if m != snapshot)


def test_memo_keeps_used_entries_and_evicts_old_edits():
    memo = Memo()
    memo.put("base", "value", 100 * 2**20)
    for index in range(2000):
        memo.trim(["base"])
        memo.put(index, "edit", 2**20)
    assert len(memo) < 130
    assert memo.get("base") == "value"
    assert memo.get(0) is None


def test_reload_visits_only_the_files_and_services_of_two_edits(company):
    loader = ModelLoader()
    loader.load(company.files)
    for edit in itertools.islice(iter_edits(company, 1, weights={"table": 1}), 5):
        loader.load({**company.files, **edit.changed_files})
        assert len(loader.caches.files.used) <= 2
        assert len(loader.caches.services.used) <= 2


def test_invalid_load_keeps_the_objects_of_the_last_valid_one():
    loader = ModelLoader()
    old = load_files(FILES, loader)
    assert get_diagnostics(replace_text("topics.yaml", "scans", "events"), loader)
    new = load_files(FILES, loader)
    assert new.compiled_services is old.compiled_services
    assert new.model.facts is old.model.facts


@pytest.mark.parametrize("has_errors", [False, True])
def test_parallel_load_equals_serial_load(has_errors):
    files = dict(generate_company(5, 0.25, wide_share=0).files)
    if has_errors:
        for name in sorted(files)[::9]:
            files[name] = files[name].replace(b"key:", b"kye:", 1)
    batch_counts = []

    def map_in_two_forks(function, count):
        batch_counts.append(count)
        return map_in_forks(function, count, core_count=2)

    result = load_or_diagnose(ModelLoader(parallel_map=map_in_two_forks), files)
    expected = load_or_diagnose(ModelLoader(), files)
    assert result == expected
    assert isinstance(expected, tuple) == has_errors
    assert len(batch_counts) >= 2
    if not has_errors:
        # Equality confuses `1` with `true`, and the encoding does not.
        assert compute_digest(result.compiled_services) == compute_digest(
            expected.compiled_services
        )


def test_unrelated_model_does_not_displace_the_state_of_a_large_one():
    files = generate_company(5, 0.15, wide_share=0).files
    loader = ModelLoader()
    expected = loader.load(files)
    for edited in (FILES, replace_text("tracking.yaml", "purged", "erased")):
        assert load_files(edited, loader) == load_files(edited)
        assert loader.load(files).compiled_services is expected.compiled_services


def test_cached_service_is_replaced_by_the_equal_object_of_the_previous_load():
    loader = ModelLoader()
    edited = replace_text("tracking.yaml", "purged", "erased")
    load_files(edited, loader)
    load_files(FILES, loader)
    old = load_files({**edited, "tracking.yaml": "# comment\n" + edited["tracking.yaml"]}, loader)
    assert load_files(edited, loader).model.services["tracking"] is old.model.services["tracking"]


ROUTED_FILES = {
    "topics.yaml": "topics: {scans: {fields: {id: string, kind: string}, identity: id}}",
    "alerts.yaml": "services: {alerts: {operations: {sms.send: {subscribe: scans, steps: []}}}}",
    "first.yaml": "runtime: {operations: {alerts.sms.send: {routing: {key: kind}}}}",
    "second.yaml": "runtime: {operations: {alerts.sms.send: {pool: workers}}}",
}
COLLIDING_SERVICE = """\
services:
  alerts.sms: {operations: {send: {request: {fields: {id: string}, identity: id}, steps: []}}}
"""


@pytest.mark.parametrize(
    ("changes", "expected_codes"),
    [
        ({"topics.yaml": ROUTED_FILES["topics.yaml"].replace("kind", "type")}, ["unknown-name"]),
        ({"a.yaml": COLLIDING_SERVICE}, ["invalid-name", "unknown-name"]),
        (
            {
                "a.yaml": "runtime: {operations: {alerts.other: {pool: workers}}}",
                "pools.yaml": "runtime: {pools: {worker: {}}}",
            },
            ["unknown-name", "unused-pool"],
        ),
    ],
    ids=["field_of_subscribed_topic", "colliding_operation", "pool_with_two_users"],
)
def test_edit_causes_an_error_in_an_unchanged_runtime_section(changes, expected_codes):
    loader = ModelLoader()
    load_files(ROUTED_FILES, loader)
    diagnostics = get_diagnostics(ROUTED_FILES | changes, loader)
    assert diagnostics == get_diagnostics(ROUTED_FILES | changes)
    assert [diagnostic.code for diagnostic in diagnostics] == expected_codes
    assert diagnostics[-1].location.file not in changes
