"""Each procedure of the library is proven in a user, and not proven without its protection."""

from pathlib import Path

import pytest
import yaml

from retrycheck.cli.main import main
from tests.support.model_texts import load_files
from tests.support.runs import get_verdicts, run_model

USERS = Path(__file__).with_name("library_users.yaml").read_text()


@pytest.fixture
def library(capsys):
    assert main(["procedures"]) == 0
    return capsys.readouterr().out


@pytest.mark.parametrize("use_rules", [True, False], ids=["rules", "no_rules"])
def test_each_procedure_is_proven(library, use_rules):
    assert all(f"use: {name}" in USERS for name in yaml.safe_load(library)["procedures"])
    loaded = load_files({"library.yaml": library, "users.yaml": USERS})
    verdicts = get_verdicts(run_model(loaded, use_rules=use_rules))
    assert {name.partition(".")[0] for name in verdicts} >= loaded.model.services.keys()
    assert {name: verdict for name, verdict in verdicts.items() if verdict != "proven"} == {}


@pytest.mark.parametrize(
    ("old", "new", "obligation"),
    [
        ("key: message_id", "key: [a, fresh()]", "ledger.deposit/idempotency"),
        ("not expired()", "not claim.is_done", "billing.charge/recoverability"),
        ("result: stored.result", "result: new_result", "shop.create/result_replay"),
        ("row.version < new_version", "row.version != new_version", "tracking.record/ordering"),
        ("set: {status: queued}", "set: {status: done}", "filings.work/recoverability"),
    ],
)
def test_procedure_needs_its_protection(library, old, new, obligation):
    assert library.count(old) == 1
    loaded = load_files({"library.yaml": library.replace(old, new), "users.yaml": USERS})
    assert get_verdicts(run_model(loaded, select=(obligation,)))[obligation] != "proven"
