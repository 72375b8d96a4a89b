import numpy as np
import pytest

from retrycheck.search.visited import PackedStateSet

MEMORY_BYTES = 1 << 28
# Two budgets of two bits in word 0, and one of three bits at the top of word 1.
BUDGET_BITS = (0b111100, 0b111 << 61)
BUDGET_TOP_BITS = (0b101000, 1 << 63)


def insert_states(state_set, states):
    is_new = np.zeros(len(states), np.bool_)
    assert state_set.insert_states(states, is_new) == is_new.sum()
    return is_new


def generate_states(seed, count):
    rng = np.random.default_rng(seed)
    high_words = rng.integers(0, 8, count, np.uint64) << np.uint64(61)
    high_words |= rng.integers(0, 40, count, np.uint64)
    return np.stack([rng.integers(0, 256, count, np.uint64), high_words], axis=1)


def split_state(state):
    low, high = map(int, state)
    core = (low & ~BUDGET_BITS[0], high & ~BUDGET_BITS[1])
    return core, (low >> 2 & 3, low >> 4 & 3, high >> 61)


def dominates(left, right):
    return all(a <= b for a, b in zip(left, right, strict=True))


def test_log_holds_first_occurrences_in_order():
    states = generate_states(0, 50_000)
    state_set = PackedStateSet(2, MEMORY_BYTES)
    for batch in np.array_split(states, 37):
        insert_states(state_set, batch)
    expected = list(dict.fromkeys(map(tuple, states.tolist())))
    assert list(map(tuple, state_set.get_states(0, len(state_set)).tolist())) == expected


def test_subsumption_keeps_an_antichain_for_each_core():
    states = generate_states(1, 8_000)
    state_set = PackedStateSet(2, MEMORY_BYTES, BUDGET_BITS, BUDGET_TOP_BITS)
    antichains = {}
    for state, is_new in zip(states, insert_states(state_set, states), strict=True):
        core, budgets = split_state(state)
        members = antichains.setdefault(core, [])
        assert is_new == (not any(dominates(member, budgets) for member in members))
        if is_new:
            antichains[core] = [m for m in members if not dominates(budgets, m)] + [budgets]
    assert state_set.compute_coverage()[0] == sum(map(len, antichains.values()))


@pytest.mark.parametrize("budgets", [((), ()), (BUDGET_BITS, BUDGET_TOP_BITS)])
def test_coverage_does_not_depend_on_order(budgets):
    states = generate_states(2, 5_000)
    forward, backward = (PackedStateSet(2, MEMORY_BYTES, *budgets) for _ in range(2))
    insert_states(forward, states)
    insert_states(backward, states[::-1].copy())
    assert forward.compute_coverage() == backward.compute_coverage()


def test_memory_limit_leaves_the_set_unchanged():
    state_set = PackedStateSet(2, 20_000)
    insert_states(state_set, generate_states(5, 100))
    coverage = state_set.compute_coverage()
    with pytest.raises(MemoryError, match="memory_bytes=20000"):
        insert_states(state_set, generate_states(6, 5_000))
    assert state_set.compute_coverage() == coverage


def test_empty_log_does_not_hide_the_initial_state():
    state_set = PackedStateSet(2, MEMORY_BYTES)
    assert insert_states(state_set, np.zeros((2, 2), np.uint64)).tolist() == [True, False]


@pytest.mark.parametrize("word_count", [1, 2, 5])
def test_probes_cross_cache_lines_and_the_end_of_the_index(word_count):
    """Each set fills the smallest index to its maximum load, where many lines overflow."""
    for seed in range(200):
        states = np.random.default_rng(seed).integers(0, 1 << 63, (350, word_count), np.uint64)
        state_set = PackedStateSet(word_count, MEMORY_BYTES)
        assert insert_states(state_set, states).all()
        assert not any(insert_states(state_set, batch).any() for batch in np.split(states, 50))
