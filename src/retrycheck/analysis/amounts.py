"""Whether a step carries an amount, as opposed to only identifiers and statuses."""

from collections.abc import Mapping

from retrycheck.analysis.data_flows import DataFlow
from retrycheck.model.declarations import Operation, Table
from retrycheck.model.expressions import BindingMember, Constant, Expression, InputField
from retrycheck.model.steps import Call, PrefixRead, Read, Step


def has_amount(
    operation: Operation, tables: Mapping[str, Table], flow: DataFlow, step: Step
) -> bool:
    """Tell whether `step` has an `int` field among its values, or is a call with any integer."""

    def is_amount(node: Expression) -> bool:
        if isinstance(node, InputField):
            return operation.input.fields[node.name].kind == "int"
        if not isinstance(step, Call):
            return False
        if isinstance(node, BindingMember):
            read = flow.find_first_definition(node.binding)
            columns = tables[read.table].columns if isinstance(read, Read) else {}
            is_int_column = node.member in columns and columns[node.member].kind == "int"
            return is_int_column or isinstance(read, PrefixRead)
        return isinstance(node, Constant) and type(node.value) is int

    return any(map(is_amount, flow.iter_nodes(getattr(step, "values", {}).values())))
