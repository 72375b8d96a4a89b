"""The names in the files of a pending component.

Those files are invalid, perhaps even as YAML, so they are scanned and not parsed. A token whose
role is unknown counts as both an input and a target.
"""

import re
from collections.abc import Iterable, Sequence

import msgspec

_TOKEN = r"[\w./-]++(?::[\w./-]++)*+"
_SEPARATOR = r"""["']?[ \t]*+:"""
_NAME = re.compile(_TOKEN, re.ASCII)
_OCCURRENCE = re.compile(
    rf"""(?:(subscribe|publish|call){_SEPARATOR}[ \t]*+["']?)?({_TOKEN})({_SEPARATOR})?""", re.ASCII
)
# In block style, a top-level section ends at the next top-level key. Any other ends with its file.
_RUNTIME_SECTION = re.compile(
    rf"^runtime{_SEPARATOR}.*?(?=^\w|\Z)|runtime{_SEPARATOR}.*", re.MULTILINE | re.DOTALL
)


class PendingNames(msgspec.Struct, frozen=True):
    """Supersets of what the pending files subscribe to, and of what they send to.

    `fact_subjects` has the tokens under `runtime`, also in the component's files in the head.
    """

    inputs: frozenset[str] = frozenset()
    targets: frozenset[str] = frozenset()
    fact_subjects: frozenset[str] = frozenset()


def scan_names(texts: Sequence[str], head_texts: Iterable[str] = ()) -> PendingNames:
    inputs, targets = set[str](), set[str]()
    for match in (match for text in texts for match in _OCCURRENCE.finditer(text)):
        keyword, token, separator = match.groups()
        if separator and not keyword:
            continue
        if keyword in (None, "subscribe"):
            inputs.add(token)
        if keyword != "subscribe":
            targets.add(token)
    sections = (each for text in (*texts, *head_texts) for each in _RUNTIME_SECTION.findall(text))
    subjects = frozenset(match[0] for section in sections for match in _NAME.finditer(section))
    return PendingNames(frozenset(inputs), frozenset(targets), subjects)


def may_contain_name(tokens: frozenset[str], name: str) -> bool:
    """Return true also for a `name` that is not one token, which `scan_names` cannot find."""
    return name in tokens or not _NAME.fullmatch(name)
