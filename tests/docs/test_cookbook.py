import re

import pytest

from tests.support.cases import INCONCLUSIVE_CAUSES
from tests.support.markdown import DOCS_DIRECTORY, apply_diff, parse_page
from tests.support.models import load_text
from tests.support.runs import get_obligations, run_model

PAGE_PATHS = sorted((DOCS_DIRECTORY / "cookbook").glob("*.md"))
VERDICT_PATTERN = r"`([\w/]+)` \**(proven|disproven|unknown)"


def iter_examples():
    """Yield each model and each variant, with the paragraph that follows it."""
    for path in PAGE_PATHS:
        tokens = parse_page(path)
        for index, token in enumerate(tokens):
            if token.type == "heading_open":
                title = tokens[index + 1].content
            elif token.type == "fence":
                if token.info == "yaml":
                    model = token.content
                text = model if token.info == "yaml" else apply_diff(model, token.content)
                yield pytest.param(text, tokens[index + 2].content, id=f"{title}-{token.info}")


def get_stated_verdicts(paragraph, obligation_ids):
    """A name is a requirement or `<operation>/<requirement>`. Unnamed obligations are proven."""
    assert re.fullmatch(r"Verdicts: (all proven|`.*)\.", paragraph, re.DOTALL)
    verdicts = dict.fromkeys(obligation_ids, "proven")
    for name, verdict in re.findall(VERDICT_PATTERN, paragraph):
        (obligation_id,) = (i for i in obligation_ids if i.endswith((f"/{name}", f".{name}")))
        verdicts[obligation_id] = verdict
    return verdicts


@pytest.mark.parametrize("use_rules", [True, False], ids=["rules", "no_rules"])
@pytest.mark.parametrize(("text", "paragraph"), list(iter_examples()))
def test_example_has_the_stated_verdicts(text, paragraph, use_rules):
    obligations = get_obligations(run_model(load_text(text), use_rules=use_rules))
    assert obligations
    assert not [o.reason for o in obligations.values() if o.cause in INCONCLUSIVE_CAUSES]
    verdicts = {name: obligation.verdict for name, obligation in obligations.items()}
    assert verdicts == get_stated_verdicts(paragraph, obligations)


def test_index_links_every_pattern():
    index = (DOCS_DIRECTORY / "cookbook.md").read_text()
    for path in PAGE_PATHS:
        for title in re.findall(r"^## (.*)", path.read_text(), re.MULTILINE):
            assert f"[{title}](cookbook/{path.name}#" in index
