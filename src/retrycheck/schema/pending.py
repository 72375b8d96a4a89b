"""The names in the files of a pending component.

Those files are invalid, perhaps even as YAML, so they are scanned and not parsed. A token whose
role is unknown counts as both an input and a target.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator

import msgspec

_TOKEN = r"[\w./-]++(?::[\w./-]++)*+"
_SEPARATOR = r"""["']?[ \t]*+:"""
_NAME = re.compile(_TOKEN, re.ASCII)
_OCCURRENCE = re.compile(
    rf"""(?:(subscribe|publish|call){_SEPARATOR}[ \t]*+["']?)?({_TOKEN})({_SEPARATOR})?""", re.ASCII
)
_USE = re.compile(rf"""\buse{_SEPARATOR}\s*+["']?({_TOKEN}|\S)""", re.ASCII)
_ALIAS = re.compile(r"\*\w")
# The escapes of JSON and YAML that can stand for a character of a token.
_ESCAPE = re.compile(r"\\(?:/|(?:x|u00|U000000)([0-9a-fA-F]{2}))")


class PendingNames(msgspec.Struct, frozen=True):
    """Supersets of what the pending files subscribe to, and of what they send to.

    `subjects` has what they or the component's files in the head may declare, or have facts of. It
    omits a subscriber's copy of its topic, which does not decide what others receive.
    """

    inputs: frozenset[str] = frozenset()
    targets: frozenset[str] = frozenset()
    subjects: frozenset[str] = frozenset()


def scan_names(
    texts: Iterable[str], head_texts: Iterable[str] = (), procedures: Iterable[str] = ()
) -> PendingNames:
    """`procedures` are the results of `extract_procedures` for the files of other components."""
    texts = list(map(_decode_escapes, texts))
    tokens = defaultdict[str | None, set[str]](set)
    steps = (*texts, *_select_used_procedures(texts, list(procedures)))
    for match in (match for text in steps for match in _OCCURRENCE.finditer(text)):
        keyword, token, separator = match.groups()
        if keyword or not separator:
            tokens[keyword].add(token)
    texts += map(_decode_escapes, head_texts)
    topics = _scan_sections(texts, "topics") - tokens["subscribe"]
    return PendingNames(
        frozenset(tokens[None] | tokens["subscribe"]),
        frozenset(tokens[None] | tokens["publish"] | tokens["call"]),
        topics | _scan_sections(texts, "externals") | _scan_sections(texts, "runtime"),
    )


def changes_procedures(texts: Collection[str], head_texts: Iterable[str]) -> bool:
    """Tell whether the pending `texts` may change a procedure of the head, and so any service."""
    return any(extract_procedures(text) for text in head_texts if text not in texts)


def uses_procedures(texts: Iterable[str]) -> bool:
    return any(_USE.search(_decode_escapes(text)) for text in texts)


def extract_procedures(text: str) -> str:
    return "\n".join(_iter_sections([_decode_escapes(text)], "procedures"))


def _select_used_procedures(texts: Iterable[str], procedures: list[str]) -> list[str]:
    """A `use` whose value is no plain name can stand for any procedure."""
    selected, pending = list[str](), list(texts)
    while pending:
        used = {match[1] for match in _USE.finditer(pending.pop())}
        is_any = not all(map(_NAME.fullmatch, used))
        found = [each for each in procedures if is_any or not used.isdisjoint(_NAME.findall(each))]
        procedures = [each for each in procedures if each not in found]
        selected += found
        pending += found
    return selected


def _decode_escapes(text: str) -> str:
    return _ESCAPE.sub(lambda match: chr(int(match[1], 16)) if match[1] else "/", text)


def _scan_sections(texts: Iterable[str], key: str) -> frozenset[str]:
    sections = _iter_sections(texts, key)
    return frozenset(match[0] for section in sections for match in _NAME.finditer(section))


def _iter_sections(texts: Iterable[str], key: str) -> Iterator[str]:
    """A top-level section in block style ends at the next such key, and any other with its file.

    An alias in a section can stand for any part of its file.
    """
    pattern = rf"(?ms)^{key}{_SEPARATOR}.*?(?=^\w|\Z)|{key}{_SEPARATOR}.*"
    return (
        text if _ALIAS.search(section) else section
        for text in texts
        for section in re.findall(pattern, text)
    )


def may_contain_name(tokens: frozenset[str], name: str) -> bool:
    """Return true also for a `name` that is not one token, which `scan_names` cannot find."""
    return name in tokens or not _NAME.fullmatch(name)
