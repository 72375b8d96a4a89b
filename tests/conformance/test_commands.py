import json
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import pytest

from retrycheck.cli.main import main
from tests.conformance.test_sql import KEYED, MODEL, TABLE

WITHOUT_SQLGLOT = (
    "import sys; sys.modules['sqlglot'] = None; from retrycheck.cli.main import main; "
    "sys.exit(main(sys.argv[1:]))"
)


def test_text_has_both_lines_and_the_summary(conform, capsys):
    conform(MODEL, sql=TABLE)
    assert main(["conform", "model.yaml", "--sql", "schema.sql"]) == 1
    assert capsys.readouterr().out.splitlines() == [
        "mismatch[missing-unique-index]: table shop.payments: (order_id)",
        "  --> model.yaml:4:18 (model)",
        "  --> schema.sql:1:14 (source)",
        "  The table has no unique index on exactly (order_id).",
        "  = fix: Add the index. Otherwise model the real key, or declare `unique: false`.",
        "",
        "SQL: 1 table compared with 1 statement, read as PostgreSQL",
        "1 mismatch, 0 unverified",
    ]


def test_each_format_has_the_mismatch_and_keeps_names_as_text(conform, capsys):
    conform(MODEL, sql=KEYED + 'CREATE UNIQUE INDEX "\x1b\n::error::<a>" ON payments (note)')
    command = ["conform", "model.yaml", "--sql", "schema.sql"]
    assert main([*command, "--format", "github"]) == 1
    assert [line.split("::")[1] for line in capsys.readouterr().out.splitlines()] == [
        "error file=model.yaml,line=4",
        "error file=schema.sql,line=2",
        "notice title=retrycheck conform",
    ]
    assert [main([*command, "--output", name]) for name in ("r.xml", "r.sarif")] == [1, 1]
    assert "::error::<a>" in ElementTree.parse("r.xml").find(".//failure").text
    (result,) = json.loads(Path("r.sarif").read_text())["runs"][0]["results"]
    assert (result["ruleId"], result["level"]) == ("undeclared-unique-index", "error")


@pytest.mark.parametrize(
    ("arguments", "sources", "expected"),
    [
        ((), {}, "needs at least one of --sql"),
        (("--sql", "absent.sql"), {}, "cannot read absent.sql"),
        (("--sql", "."), {}, "contains no .sql file"),
        (("--traces", "."), {}, "cannot read ."),
        (("--service", "other"), {"sql": KEYED}, "whose services are: shop"),
        (("--output", "schema.sql"), {"sql": KEYED}, "would overwrite a source"),
        ((), {"asyncapi": "openapi: 3.0.0"}, "expected `asyncapi: 2.x` or `3.x`"),
        ((), {"asyncapi": "a: ["}, "api.yml:2:1: error:"),
        ((), {"sql": KEYED, "bindings": "table: {}"}, "unknown field `table`"),
        ((), {"sql": KEYED, "bindings": "calls: {psp: {}}"}, "`psp` in `calls`"),
    ],
)
def test_bad_input_exits_2(conform, arguments, sources, expected):
    result = conform(MODEL, *arguments, **sources)
    assert (result.exit_code, result.output) == (2, "")
    assert expected in result.error


def test_invalid_model_exits_2(conform):
    result = conform(MODEL.replace("key:", "keys:"), sql=KEYED)
    assert (result.exit_code, "unknown-key" in result.error) == (2, True)


@pytest.mark.parametrize("command", ["conform model.yaml", "import --service s --output out"])
def test_missing_extra_is_named(conform, command):
    conform(MODEL, sql=KEYED)
    arguments = [sys.executable, "-c", WITHOUT_SQLGLOT, *command.split(), "--sql", "schema.sql"]
    result = subprocess.run(arguments, capture_output=True, text=True, check=False)
    assert (result.returncode, "retrycheck[conform]" in result.stderr) == (2, True)
