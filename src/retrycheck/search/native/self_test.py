"""A function that uses every primitive and Numba's calling convention.

`native.extension` depends on interfaces of Numba that are not public. So each process compares the
compiled result of this function with CPython's before it trusts the kernel.
"""

from retrycheck.search.native.primitives import (
    CACHE_LINE_LENGTH,
    Abort,
    abort,
    add_wrapping,
    advance_pointer,
    compiled,
    count_trailing_zeros,
    entry_point,
    find_zero_or_match,
    get_pointer,
    get_slice,
    multiply_folding,
    prefetch,
    subtract_wrapping,
)
from retrycheck.search.native.records import Record, Vector

_LARGE_WORD = 0x7EDC_BA98_7654_3211


class SelfTest(Record):
    """An odd `index` aborts, and one outside `words` raises `IndexError`."""

    index: int
    words: Vector


def create_self_tests() -> list[SelfTest]:
    words = range(1, 2 * CACHE_LINE_LENGTH)
    return [SelfTest(index=index, words=Vector.from_values(words)) for index in (2, 3, -2, 100)]


@compiled
def _read_words(test: SelfTest) -> tuple[int, int]:
    if test.index % 2 == 1:
        abort(Abort.STATE_TOO_WIDE)
    line = advance_pointer(get_pointer(test.words, 1), 1)
    prefetch(line, 0)
    return get_slice(test.words, 1, 4)[test.index], find_zero_or_match(line, 2, 3)


@entry_point
def run_self_test(test: SelfTest) -> int:
    word, match_index = _read_words(test)
    total = add_wrapping(_LARGE_WORD, _LARGE_WORD - word) + count_trailing_zeros(word)
    return subtract_wrapping(multiply_folding(total, _LARGE_WORD), match_index)
