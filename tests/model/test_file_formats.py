import json
import unicodedata

import pytest
import yaml

from retrycheck.files import MAX_FILE_BYTES, MAX_FILE_COUNT, ModelFilesError, read_model_files
from retrycheck.model.limits import MAX_DIAGNOSTICS, MAX_STEPS_PER_OPERATION
from retrycheck.model.steps import iter_steps
from retrycheck.schema.locations import Location
from tests.support.model_texts import (
    build_text,
    compile_steps,
    get_codes,
    get_diagnostics,
    load_files,
)
from tests.support.models import CORPUS_PATHS

TEXT = """\
description: Paiement 💳 \\ud83d
topics:
  commandes.créées: {fields: {numéro: string, 三: [payé, 配送]}, identity: numéro}
services:
  facturation:
    tables:
      reçus: {key: numéro, columns: {état: [payé, 配送]}, unique: false}
    operations:
      débiter:
        subscribe: commandes.créées
        steps:
          - {insert: reçus, key: input.numéro, values: {état: payé}, required: true}
          - {update: reçus, key: input.numéro, set: {état: input.三}}
"""
DOCUMENT = yaml.safe_load(TEXT)
SAVED_FORMS = {
    "bom.yaml": TEXT.encode("utf-8-sig"),
    "utf16.yaml": TEXT.encode("utf-16"),
    "crlf.yaml": TEXT.replace("\n", "\r\n"),
    "cr.yaml": TEXT.replace("\n", "\r"),
    "decomposed.yaml": unicodedata.normalize("NFD", TEXT),
    "markers.yaml": f"%YAML 1.2\n---\n{TEXT}...\n---\n",
    "documents.yaml": TEXT.replace("services:", "---\nservices:"),
    "yes_no.yaml": TEXT.replace("true", "Yes").replace("false", "off"),
    "quoted.yaml": yaml.safe_dump(DOCUMENT, default_style='"'),
    "flow.yaml": yaml.safe_dump(DOCUMENT, default_flow_style=True, allow_unicode=True),
    "tab_lines.yaml": "\t\n" + TEXT.replace("\n", "\n\t\n \t # note\n") + "\t",
    "tab_lines_crlf.yaml": ("\t\n" + TEXT.replace("\n", "\r\n\t\r\n")).encode("utf-8-sig"),
    "tab_lines_utf16.yaml": TEXT.replace("\n", "\n\t\n").encode("utf-16"),
    "tabs_utf16.json": json.dumps(DOCUMENT, indent="\t").encode("utf-16"),
    "tabs.json": "\t" + json.dumps(DOCUMENT, indent="\t") + "\n\t",
    "minified.json": json.dumps(DOCUMENT, separators=(",", ":"), ensure_ascii=False),
    "bom.json": json.dumps(DOCUMENT).encode("utf-8-sig"),
    "utf16.json": json.dumps(DOCUMENT, ensure_ascii=False).encode("utf-16"),
}


@pytest.mark.parametrize("name", SAVED_FORMS)
def test_saved_form_gives_same_model(name):
    assert load_files({name: SAVED_FORMS[name]}).model == load_files({"a.yaml": TEXT}).model


@pytest.mark.parametrize("path", CORPUS_PATHS[::5], ids=lambda path: path.stem)
def test_model_with_one_leaf_per_file_is_unchanged(path):
    def iter_leaves(value, depth):
        if isinstance(value, dict) and value and depth < 4:
            for key, item in value.items():
                if key == "routing" or (key == "ordering" and depth == 3):
                    yield {key: item}
                else:
                    yield from ({key: leaf} for leaf in iter_leaves(item, depth + 1))
        else:
            yield value

    leaves = iter_leaves(yaml.safe_load(path.read_text()), 0)
    files = {f"{999 - index}.json": json.dumps(leaf) for index, leaf in enumerate(leaves)}
    assert load_files(files).model == load_files({path.name: path.read_bytes()}).model


def test_empty_files_and_sections_add_nothing():
    files = {"a.yaml": "", "b.yaml": "# none\n", "c.json": "", "d.yaml": "format: 1\nruntime:\n"}
    assert get_codes(files) == ["empty-model"]
    files |= {"e.yaml": "format: 1\n" + TEXT, "f.yaml": "services: {facturation: }"}
    assert load_files(files).model == load_files({"a.yaml": TEXT}).model


@pytest.mark.parametrize(
    "text",
    [
        "bounds: {retries: 2}",
        "runtime: {pools: {workers: {concurrency: 1}}}",
        "runtime: {pools: {workers: {preset: kafka}}}",
        "services: {s: {tables: {t: {key: id}}}}",
    ],
)
def test_leaf_in_two_files_is_an_error_that_names_both(text):
    (diagnostic,) = get_diagnostics({"a.yaml": text, "b.yaml": text, "model.yaml": TEXT})
    assert (diagnostic.code, diagnostic.location.file) == ("duplicate-key", "b.yaml")
    assert "a.yaml:1:" in diagnostic.message


DECLARATION_PAIRS = [
    (
        "externals: {mail: {idempotency: none, outcomes: [sent, bounced]}}",
        "externals: {mail: {outcomes: [bounced, sent], idempotency: none, description: A}}",
    ),
    (
        "topics: {t: {fields: {id: string, kind: [a, b]}, identity: id}}",
        "topics: {t: {identity: [id], fields: {kind: [b, a], id: string}}}",
    ),
]


@pytest.mark.parametrize(("first", "second"), DECLARATION_PAIRS)
def test_equal_declarations_may_repeat(first, second):
    assert (
        load_files({"a.yaml": first, "b.yaml": first}).model == load_files({"a.yaml": first}).model
    )
    models = [
        load_files(dict(zip(names, (first, second), strict=True))).model for names in ("ab", "ba")
    ]
    assert models[0] == models[1]


@pytest.mark.parametrize(("first", "second"), DECLARATION_PAIRS)
def test_different_declarations_are_one_error_that_names_both(first, second):
    files = {"a.yaml": first, "b.yaml": first, "c.yaml": second.replace("[b", "[c, b")}
    (diagnostic,) = get_diagnostics(files)
    assert (diagnostic.code, diagnostic.location.file) == ("duplicate-key", "c.yaml")
    assert "a.yaml:1:" in diagnostic.message


def test_topic_has_the_fields_of_all_its_copies():
    template = "topics: {{t: {{identity: id, fields: {{id: string, {}}}}}}}"
    a, b, c = "a: {optional: int}", "b: {list_of: string}", "c: [x, y]"
    step = "{publish: t, values: {id: input.id, b: input.b, c: x}}"
    publisher = {
        "p.yaml": f"services: {{s: {{operations: {{o: {{subscribe: t, steps: {step}}}}}}}}}"
    }
    expected = load_files({"a.yaml": template.format(f"{a}, {b}, {c}")} | publisher)
    for names in ("abcd", "dcba"):
        files = dict(zip(names, map(template.format, [a, f"{a}, {b}", c, b]), strict=True))
        assert load_files(files | publisher).model == expected.model
    for conflict in ("a: string", "b: string", "b: {list_of: int}"):
        diagnostics = get_diagnostics(files | publisher | {"e": template.format(conflict)})
        assert any(f"different `fields.{conflict[0]}`" in item.message for item in diagnostics)


@pytest.mark.parametrize("steps", ["[]", "{publish: t, values: {id: input.id}}"])
def test_required_field_that_a_copy_lacks_and_no_publisher_sends_names_both_copies(steps):
    topic = "topics: {t: {identity: id, fields: {id: string%s}}}"
    service = f"services: {{s: {{operations: {{o: {{subscribe: t, steps: {steps}}}}}}}}}"
    files = {"a.yaml": topic % "", "b.yaml": topic % ", weight: int", "c.yaml": service}
    diagnostic = get_diagnostics(files)[0]
    assert (diagnostic.location.file, "a.yaml:1:" in diagnostic.message) == ("b.yaml", True)
    assert load_files(files | {"b.yaml": topic % ", weight: {optional: int}"})


def test_omitted_optional_field_of_a_message_is_null():
    template = """
topics: {t: {identity: id, fields: {id: string, a: {optional: int}}}}
services: {s: {operations: {o: {subscribe: t, steps: [{publish: t, values: {id: input.id%s}}]}}}}
"""
    omitted, explicit = (load_files({"a.yaml": template % text}) for text in ("", ", a: null"))
    assert omitted.model.content_hash == explicit.model.content_hash
    (diagnostic,) = get_diagnostics({"a.yaml": template % ", aa: 1"})
    assert diagnostic.code == "unknown-name"


def test_repeated_declaration_is_located_in_the_first_file():
    files = {"b.yaml": DECLARATION_PAIRS[0][0], "a.yaml": "\n" + DECLARATION_PAIRS[0][0]}
    assert load_files(files).declaration_locations == {"external mail": Location("a.yaml", 2, 13)}


def test_anchors_and_merge_keys_equal_their_expansion():
    assert compile_steps(
        """\
        - &first {call: psp, key: input.order_id, retry: true}
        - *first
        - {retry: false, <<: [{key: input.from}, *first]}"""
    ) == compile_steps(
        """\
        - {call: psp, key: input.order_id, retry: true}
        - {call: psp, key: input.order_id, retry: true}
        - {call: psp, key: input.from}"""
    )


def test_extension_key_holds_anchors():
    text = "x-shared: &mail {idempotency: none}\nexternals: {mail: *mail, sms: *mail}"
    assert list(load_files({"a.yaml": text}).model.externals) == ["mail", "sms"]


@pytest.mark.parametrize(
    ("content", "line", "expected_text"),
    [
        ("topics:\n\torders: {}", 2, "indent with spaces"),
        ("topics: {}\ndescription: café".encode("cp1252"), 2, "UTF-8"),
        ("topics: !include topics.yaml", 1, "!include"),
        ("topics: !!python/object/apply:os.getpid []", 1, "not supported"),
        ("topics: &loop {a: *loop}", 1, "anchor"),
        ("topics: {{ name }}", 1, "templates"),
        ('{"topics": {\n"orders": {}', 3, "line 1"),
    ],
)
def test_unreadable_file_has_located_error(content, line, expected_text):
    diagnostic = get_diagnostics(content)[0]
    assert (diagnostic.code, diagnostic.location.line) == ("syntax-error", line)
    assert expected_text in diagnostic.message + diagnostic.hint


def build_alias_chain(template, length):
    lines = [
        f"x-{index + 1}: &a{index + 1} " + template.replace("*", f"*a{index}")
        for index in range(length)
    ]
    return "x-0: &a0 {k: v}\n" + "\n".join(lines)


OVERSIZED_MODELS = {
    "alias expansion": lambda: build_alias_chain("[*, *, *, *, *, *, *, *, *]", 30),
    "merge expansion": lambda: build_alias_chain("{<<: *, a: *, b: *}", 60),
    "alias depth": lambda: build_alias_chain("[" * 100 + "*" + "]" * 100, 3),
    "flow nesting": lambda: "topics: " + "[" * 1_000_000,
    "block nesting": lambda: "- " * 1_000_000,
    "parentheses": lambda: build_text(f"- let: {{v: {'(' * 100}1{')' * 100}}}"),
    "operators": lambda: build_text(f"- let: {{v: {' + '.join('1' * 1000)}}}"),
    "digits": lambda: build_text(f"- let: {{v: {'9' * 5000}}}"),
    "steps": lambda: build_text("- call: psp\n" * (MAX_STEPS_PER_OPERATION + 1)),
    "bindings": lambda: build_text("".join(f"- let: {{v{index}: 1}}\n" for index in range(300))),
    "literals": lambda: f"topics: {{t: {{fields: {{id: {list(range(1001))}}}, identity: id}}}}",
    "file size": lambda: b" " * (MAX_FILE_BYTES + 1),
    "file count": lambda: {f"{index}.yaml": b"" for index in range(MAX_FILE_COUNT + 1)},
}


@pytest.mark.parametrize("name", OVERSIZED_MODELS)
def test_model_beyond_limit_is_refused(name):
    assert get_codes(OVERSIZED_MODELS[name]()) == ["limit-exceeded"]


def test_error_count_is_limited():
    codes = get_codes("".join(f"key_{index}: 1\n" for index in range(5000)))
    assert codes == ["limit-exceeded"] + ["unknown-key"] * (MAX_DIAGNOSTICS - 1)


def test_deepest_allowed_nesting_loads():
    deepest = "{let: {v: " + "(" * 40 + " + ".join("1" * 150) + ")" * 40 + "}}"
    steps = compile_steps("- " + "{if: true, then: " * 150 + deepest + "}" * 150)
    assert len(list(iter_steps(steps))) == 151


def test_directory_is_read_without_hidden_and_other_files(tmp_path):
    for name in ("a.yaml", "sub/b.YML", "sub/c.json", "notes.md", ".git/d.yaml", "sub/._e.yaml"):
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(name)
    assert read_model_files(tmp_path) == {
        name: name.encode() for name in ("a.yaml", "sub/b.YML", "sub/c.json")
    }
    assert read_model_files(tmp_path / "notes.md") == {"notes.md": b"notes.md"}


def test_unreadable_path_has_error_that_names_cause(tmp_path):
    with pytest.raises(ModelFilesError, match="missing: No such file"):
        read_model_files(tmp_path / "missing")
    with pytest.raises(ModelFilesError, match="contains no"):
        read_model_files(tmp_path)
    for name, target, expected in [
        ("loop", ".", "same directory"),
        ("self.yaml", "self.yaml", "symbolic links"),
        ("broken.yaml", "missing", "broken link"),
        ("shared", "missing", "broken link"),
    ]:
        (tmp_path / name).symlink_to(target)
        with pytest.raises(ModelFilesError, match=expected):
            read_model_files(tmp_path)
        (tmp_path / name).unlink()
