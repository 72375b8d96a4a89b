"""Recognize typing errors, and the names that other languages have for a word of this one."""

import unicodedata

_MIN_LENGTH = 5
_SYNONYMS_BY_WORD = {
    "read": ("select", "get", "query", "find", "load"),
    "insert": ("upsert", "create", "put"),
    "publish": ("send", "emit", "produce", "enqueue"),
    "fail": ("nack", "raise", "throw"),
    "return": ("ack", "reply", "respond"),
    "subscribe": ("consume", "topic", "queue"),
    "key": ("idempotency_key", "primary_key"),
    "string": ("uuid", "text", "varchar"),
    "int": ("integer", "bigint", "long", "number", "decimal", "float"),
    "input": ("msg", "message", "event", "request", "payload"),
}
WORDS_BY_SYNONYM = {
    synonym: word for word, synonyms in _SYNONYMS_BY_WORD.items() for synonym in synonyms
}


def normalize_word(word: str) -> str:
    """Return `word` without invisible characters, and with ASCII for its typographic variants."""
    replacements = {"Cf": "", "Pd": "-"}
    text = unicodedata.normalize("NFKC", word).replace("\N{IDEOGRAPHIC FULL STOP}", ".")
    visible = (each for each in text if "VARIATION SELECTOR" not in unicodedata.name(each, ""))
    return "".join(replacements.get(unicodedata.category(each), each) for each in visible)


def is_misspelling(word: str, name: str) -> bool:
    """Return whether the two differ only in case, or by one edit or transposition of letters.

    Short names, and names that differ in a digit, are too often distinct on purpose.
    """
    word, name = word.casefold(), name.casefold()
    if word == name:
        return True
    if abs(len(word) - len(name)) > 1 or len(name) < _MIN_LENGTH:
        return False
    while word[:1] == name[:1]:
        word, name = word[1:], name[1:]
    if word[:1].isdigit() or name[:1].isdigit():
        return False
    is_transposition = word[:2] == name[1::-1] and word[2:] == name[2:]
    return is_transposition or word[1:] in (name, name[1:]) or word == name[1:]
