"""The names in the files of a pending component.

Those files are invalid, perhaps even as YAML, so they are scanned and not parsed. A token whose
role is unknown counts as both an input and a target.
"""

import re
from collections import defaultdict
from collections.abc import Collection, Iterable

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


def scan_names(texts: Iterable[str], head_texts: Iterable[str] = ()) -> PendingNames:
    texts = list(map(_decode_escapes, texts))
    tokens = defaultdict[str | None, set[str]](set)
    for match in (match for text in texts for match in _OCCURRENCE.finditer(text)):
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


def shares_procedures(texts: Collection[str], head_texts: Iterable[str]) -> bool:
    """Tell whether the pending `texts` use a procedure of others, or may change one of the head.

    The names in those steps are then in other files than those that run them.
    """
    declared = _scan_sections(map(_decode_escapes, texts), "procedures")
    used = {match[1] for text in texts for match in _USE.finditer(_decode_escapes(text))}
    changed = (_decode_escapes(text) for text in head_texts if text not in texts)
    return bool(used - declared or _scan_sections(changed, "procedures"))


def _decode_escapes(text: str) -> str:
    return _ESCAPE.sub(lambda match: chr(int(match[1], 16)) if match[1] else "/", text)


def _scan_sections(texts: Iterable[str], key: str) -> frozenset[str]:
    """A top-level section in block style ends at the next such key, and any other with its file.

    An alias in a section can stand for any part of its file.
    """
    pattern = rf"(?ms)^{key}{_SEPARATOR}.*?(?=^\w|\Z)|{key}{_SEPARATOR}.*"
    sections = (
        text if _ALIAS.search(section) else section
        for text in texts
        for section in re.findall(pattern, text)
    )
    return frozenset(match[0] for section in sections for match in _NAME.finditer(section))


def may_contain_name(tokens: frozenset[str], name: str) -> bool:
    """Return true also for a `name` that is not one token, which `scan_names` cannot find."""
    return name in tokens or not _NAME.fullmatch(name)
