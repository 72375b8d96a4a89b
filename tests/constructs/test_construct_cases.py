"""Each construct has a faulty and a correct model, whose verdicts are model-labelled."""

from pathlib import Path

import pytest

from retrycheck.model.errors import InvalidModelError
from retrycheck.model.loader import ModelLoader
from tests.support.cases import list_mismatches
from tests.support.model_texts import get_codes
from tests.support.models import load_path
from tests.support.runs import get_obligations, run_model

CASE_PATHS = sorted(Path(__file__).with_name("cases").glob("*.yaml"))


@pytest.mark.parametrize("use_rules", [True, False], ids=["rules", "no_rules"])
@pytest.mark.parametrize("path", CASE_PATHS, ids=lambda path: path.stem)
def test_case_has_the_expected_verdicts(path, use_rules):
    assert list_mismatches(path, use_rules=use_rules) == []


@pytest.mark.parametrize(
    ("case", "name", "code"),
    [
        ("workflow_fix", "orders.fulfill/idempotency", "kept-history"),
        ("workflow_early_signal_fix", "claims.forward/recoverability", "kept-signals"),
        ("dead_letters_partial_consumer_fix", "shop.fulfill/recoverability", "no-dead-letter-loss"),
        ("kafka_transaction_fix", "rating.rate/idempotency", "committed-reads"),
        ("dead_letters_abandoned_fix", "studio.print/recoverability", "matched-rows"),
    ],
)
def test_proof_lists_what_it_assumes_of_an_outside_system(case, name, code):
    assert code in {each.code for each in get_proof(case, name).assumptions}


@pytest.mark.parametrize(
    ("case", "name", "attribute"),
    [
        ("kafka_aborted_record_fix", "psp/once_per", "isolation_level"),
        ("kafka_aborted_record_fix", "rating.rate/idempotency", "isolation_level"),
        ("mysql_changed_rows_fix", "dispatch.book/recoverability", "affected_rows"),
    ],
)
def test_proof_consumes_the_setting_of_a_client(case, name, attribute):
    assert attribute in {fact.path[2] for fact in get_proof(case, name).consumed_facts}


def get_proof(case, name):
    loaded = load_path(Path(__file__).with_name("cases") / f"{case}.yaml")
    obligation = get_obligations(run_model(loaded, select=(name,)))[name]
    assert obligation.verdict == "proven"
    return obligation


@pytest.mark.parametrize(
    "runtime",
    [
        "operations: {rating.rate: {preset: kafka_share}}",
        "operations: {rating.rate: {preset: sqs_standard}}",
        "topics: {scans: {preset: pubsub}}",
        "topics: {charges: {preset: rabbitmq}}",
    ],
)
def test_transaction_contradicts_a_broker_without_transactions(runtime):
    text = (Path(__file__).with_name("cases") / "kafka_transaction_bug.yaml").read_text()
    files = {"model.yaml": text.partition("runtime:")[0], "runtime.yaml": f"runtime: {{{runtime}}}"}
    assert get_codes(files) == ["contradictory-facts"]
    loader = ModelLoader()
    plain = files["model.yaml"].replace("transactional: true", "transactional: false")
    loader.load({"model.yaml": plain.encode(), "runtime.yaml": files["runtime.yaml"].encode()})
    with pytest.raises(InvalidModelError):
        loader.load({name: content.encode() for name, content in files.items()})
