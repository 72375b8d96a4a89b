"""A memo of a data flow never returns the result of other arguments or of another flow."""

from types import SimpleNamespace

from retrycheck.analysis.data_flows import memoize_by_flow


def test_result_is_computed_once_for_each_flow_function_and_typed_argument():
    computed = []

    def format_value(flow, value):
        computed.append(value)
        return f"{flow.name} {value}"

    get_text, get_value = memoize_by_flow(format_value), memoize_by_flow(lambda _, value: value)
    first, second = (SimpleNamespace(name=name, step_memo={}) for name in "ab")
    for _ in range(2):
        assert [get_text(first, 1), get_text(first, True)] == ["a 1", "a True"]
        assert [get_text(second, 1), get_value(second, 1)] == ["b 1", 1]
    assert len(computed) == 3
