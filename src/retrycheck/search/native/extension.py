# mypy: allow-subclassing-any, allow-untyped-decorators, disable-error-code="attr-defined"
"""The Numba types and LLVM instructions behind `native.records` and `native.primitives`.

Only the process that compiles the kernel imports this module.
"""

import operator
import typing
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba.core import cgutils, types
from numba.core.imputils import lower_getattr_generic, lower_setattr_generic
from numba.core.typing.templates import AttributeTemplate, ConcreteTemplate, infer_global
from numba.extending import infer_getattr, models, register_model, type_callable
from numba.extending import lower_builtin as lower_call

from retrycheck.search.native import primitives
from retrycheck.search.native.records import WORD_BYTES, Pointer, Record, Table, Vector

_WORD = ir.IntType(64)
_STATUS = ir.IntType(32)
_ADDRESS = _WORD.as_pointer()
_WORDS_ALIAS_CLASS = "words"


class RecordType(types.Type):
    """The address of a record."""

    def __init__(self, record_class: type[Record]) -> None:
        self.record_class = record_class
        super().__init__(name=record_class.__name__)


class PointerType(types.Type):
    def __init__(self) -> None:
        self.item_type = types.int64
        super().__init__(name="Pointer")


class SequenceType(types.Type):
    """The address and length of a table of `row_class`, or of a vector if that is `None`."""

    def __init__(self, row_class: type[Record] | None) -> None:
        self.row_class = row_class
        self.item_type = RecordType(row_class) if row_class else types.int64
        super().__init__(name=f"Table_{row_class.__name__}" if row_class else "Vector")


@register_model(PointerType)
@register_model(RecordType)
class _AddressModel(models.PrimitiveModel):
    def __init__(self, manager: Any, address_type: Any) -> None:
        super().__init__(manager, address_type, _ADDRESS)


@register_model(SequenceType)
class _SequenceModel(models.StructModel):
    def __init__(self, manager: Any, sequence_type: SequenceType) -> None:
        members = [("address", PointerType()), ("length", types.int64)]
        super().__init__(manager, sequence_type, members)


def get_numba_type(annotation: Any) -> Any:
    """Translate the annotation of a parameter, a result or a member of a record."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if origin is Table:
        return SequenceType(arguments[0])
    if origin is tuple:
        return types.BaseTuple.from_types([get_numba_type(item) for item in arguments])
    simple = {None: types.none, bool: types.boolean, Pointer: PointerType()}
    if annotation in simple:
        return simple[annotation]
    if annotation is Vector:
        return SequenceType(None)
    if issubclass(annotation, Record):
        return RecordType(annotation)
    if issubclass(annotation, int):
        return types.int64
    raise TypeError(f"compiled code does not support the annotation {annotation!r}")


@infer_getattr
class _RecordAttributes(AttributeTemplate):
    key = RecordType

    def generic_resolve(self, record_type: RecordType, name: str) -> Any:
        member = record_type.record_class.members.get(name)
        return get_numba_type(member.annotation) if member else None


def _pack_sequence(builder: Any, address: Any, length: Any) -> Any:
    return cgutils.make_anonymous_struct(builder, [address, length])


def _return_if(builder: Any, condition: Any, status: Any) -> None:
    """Return a nonzero status, which every caller passes on as it would an exception."""
    with builder.if_then(condition, likely=False):
        builder.ret(status)


def _check_bounds(builder: Any, is_outside: Any) -> None:
    _return_if(builder, is_outside, _STATUS(int(primitives.Abort.INDEX_OUT_OF_BOUNDS)))


def _set_alias_class(instruction: Any, name: str) -> Any:
    """Tell LLVM that the access overlaps only accesses of the same class, so it can hoist loads."""
    module = instruction.module
    node = module.add_metadata([name, module.add_metadata(["kernel"]), _WORD(0)])
    instruction.set_metadata("tbaa", module.add_metadata([node, node, _WORD(0)]))
    return instruction


def _load_invariant(builder: Any, record: Any, offset: int) -> Any:
    """Load an address or a length, which only Python sets."""
    word = builder.load(builder.gep(record, [_WORD(offset)]))
    word.set_metadata("invariant.load", builder.module.add_metadata([]))
    return word


@lower_getattr_generic(RecordType)
def _load_member(context: Any, builder: Any, record_type: Any, record: Any, name: str) -> Any:
    offset, annotation = record_type.record_class.members[name]
    member_type = get_numba_type(annotation)
    if isinstance(member_type, SequenceType | RecordType):
        address = builder.inttoptr(_load_invariant(builder, record, offset), _ADDRESS)
        if isinstance(member_type, RecordType):
            return address
        return _pack_sequence(builder, address, _load_invariant(builder, record, offset + 1))
    word = builder.load(builder.gep(record, [_WORD(offset)]))
    _set_alias_class(word, f"{record_type.name}.{name}")
    return context.cast(builder, word, types.int64, member_type)


@lower_setattr_generic(RecordType)
def _store_member(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    (record_type, value_type), (record, value) = signature.args, arguments
    address = builder.gep(record, [_WORD(record_type.record_class.members[name].offset)])
    store = builder.store(context.cast(builder, value, value_type, types.int64), address)
    _set_alias_class(store, f"{record_type.name}.{name}")


def _get_item_address(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    index = context.cast(builder, arguments[1], signature.args[1], types.int64)
    if isinstance(signature.args[0], PointerType):
        return builder.gep(arguments[0], [index])
    address, length = cgutils.unpack_tuple(builder, arguments[0], 2)
    _check_bounds(builder, builder.icmp_unsigned(">=", index, length))
    row_class = signature.args[0].row_class
    stride = _WORD(row_class.word_length if row_class else 1)
    return builder.gep(address, [builder.mul(index, stride)])


@type_callable(operator.getitem)
def _type_getitem(_context: Any) -> Callable[..., Any]:
    return lambda items, _index: (
        items.item_type if isinstance(items, SequenceType | PointerType) else None
    )


@lower_call(operator.getitem, PointerType, types.Any)
@lower_call(operator.getitem, SequenceType, types.Any)
def _load_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    address = _get_item_address(context, builder, signature, arguments)
    if isinstance(signature.return_type, RecordType):
        return address
    return _set_alias_class(builder.load(address), _WORDS_ALIAS_CLASS)


@type_callable(operator.setitem)
def _type_setitem(_context: Any) -> Callable[..., Any]:
    word_types = (SequenceType(None), PointerType())
    return lambda items, _index, _value: types.none if items in word_types else None


@lower_call(operator.setitem, PointerType, types.Any, types.Any)
@lower_call(operator.setitem, SequenceType, types.Any, types.Any)
def _store_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    word = context.cast(builder, arguments[2], signature.args[2], types.int64)
    store = builder.store(word, _get_item_address(context, builder, signature, arguments))
    _set_alias_class(store, _WORDS_ALIAS_CLASS)
    return context.get_dummy_value()


@type_callable(len)
def _type_length(_context: Any) -> Callable[..., Any]:
    return lambda sequence: types.int64 if isinstance(sequence, SequenceType) else None


@lower_call(len, SequenceType)
def _load_length(_context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
    return builder.extract_value(arguments[0], 1)


@type_callable(primitives.convert_to_enum)
def _type_conversion(_context: Any) -> Callable[..., Any]:
    return lambda _enumeration, _word: types.int64


@lower_call(primitives.convert_to_enum, types.Any, types.int64)
def _keep_word(_context: Any, _builder: Any, _signature: Any, arguments: Any) -> Any:
    return arguments[1]


def _emit_abort(builder: Any, reason: Any) -> None:
    _return_if(builder, cgutils.true_bit, builder.trunc(reason, _STATUS))


def _emit_slice(builder: Any, vector: Any, start: Any, length: Any) -> Any:
    address, capacity = cgutils.unpack_tuple(builder, vector, 2)
    _check_bounds(builder, builder.icmp_unsigned(">", start, capacity))
    _check_bounds(builder, builder.icmp_unsigned(">", length, builder.sub(capacity, start)))
    return _pack_sequence(builder, builder.gep(address, [start]), length)


def _emit_pointer(builder: Any, vector: Any, start: Any) -> Any:
    return builder.gep(builder.extract_value(vector, 0), [start])


def _emit_prefetch(builder: Any, pointer: Any, index: Any) -> None:
    function_type = ir.FunctionType(ir.VoidType(), [_ADDRESS, _STATUS, _STATUS, _STATUS])
    function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
    for_reading, into_level_2, as_data = _STATUS(0), _STATUS(2), _STATUS(1)
    builder.call(function, [builder.gep(pointer, [index]), for_reading, into_level_2, as_data])


def _emit_line_search(builder: Any, words: Any, value: Any, mask: Any) -> Any:
    """Compare with vector instructions, which LLVM expands on a processor that lacks them."""
    length = primitives.CACHE_LINE_LENGTH
    line_type = ir.VectorType(_WORD, length)
    zeros = line_type(None)

    def broadcast_word(word: Any) -> Any:
        first_lane = builder.insert_element(zeros, word, _STATUS(0))
        return builder.shuffle_vector(first_lane, zeros, ir.VectorType(_STATUS, length)(None))

    line = builder.load(builder.bitcast(words, line_type.as_pointer()), align=WORD_BYTES)
    _set_alias_class(line, _WORDS_ALIAS_CLASS)
    masked = builder.and_(line, broadcast_word(mask))
    is_match = builder.icmp_unsigned("==", masked, broadcast_word(value))
    is_found = builder.or_(is_match, builder.icmp_unsigned("==", line, zeros))
    found_bits = builder.bitcast(is_found, ir.IntType(length))
    return builder.zext(builder.cttz(found_bits, cgutils.false_bit), _WORD)


def _emit_folded_product(builder: Any, left: Any, right: Any) -> Any:
    double_word = ir.IntType(128)
    product = builder.mul(builder.zext(left, double_word), builder.zext(right, double_word))
    return builder.trunc(builder.xor(product, builder.lshr(product, double_word(64))), _WORD)


def get_signature(function: Callable[..., Any]) -> Any:
    hints = dict(function.__annotations__)
    result_type = get_numba_type(hints.pop("return"))
    return result_type(*map(get_numba_type, hints.values()))


def _declare_function(function: Any, signature: Any, generate: Callable[..., Any]) -> None:
    """Make Numba type each call of `function` by `signature`, and lower it with `generate`."""
    infer_global(function)(type("Template", (ConcreteTemplate,), {"cases": [signature]}))
    lower_call(function, *signature.args)(generate)


def _declare_primitive(primitive: Callable[..., Any], emit: Callable[..., Any]) -> None:
    def generate(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        result = emit(builder, *arguments)
        return context.get_dummy_value() if result is None else result

    _declare_function(primitive, get_signature(primitive), generate)


def _generate_unhandled_case(_context: Any, builder: Any, _signature: Any, _arguments: Any) -> Any:
    _emit_abort(builder, _WORD(int(primitives.Abort.UNHANDLED_CASE)))
    return _WORD(0)


def declare_primitives() -> None:
    _declare_function(typing.assert_never, types.int64(types.int64), _generate_unhandled_case)
    for primitive, emit in _EMITTERS.items():
        _declare_primitive(primitive, emit)


def declare_external(function: Callable[..., Any], symbol: str) -> None:
    """Lower each call of `function` to a call of `symbol`, which another module defines."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        convention, result_type = context.call_conv, signature.return_type
        function_type = convention.get_function_type(result_type, signature.args)
        callee = cgutils.get_or_insert_function(builder.module, function_type, symbol)
        status, result = convention.call_function(
            builder, callee, result_type, signature.args, arguments
        )
        _return_if(builder, status.is_error, status.code)
        return result

    _declare_function(function, get_signature(function), generate)


_EMITTERS: dict[Callable[..., Any], Callable[..., Any]] = {
    primitives.abort: _emit_abort,
    primitives.get_slice: _emit_slice,
    primitives.get_pointer: _emit_pointer,
    primitives.advance_pointer: lambda builder, pointer, offset: builder.gep(pointer, [offset]),
    primitives.prefetch: _emit_prefetch,
    primitives.find_zero_or_match: _emit_line_search,
    primitives.count_trailing_zeros: lambda builder, word: builder.cttz(word, cgutils.false_bit),
    primitives.add_wrapping: ir.IRBuilder.add,
    primitives.subtract_wrapping: ir.IRBuilder.sub,
    primitives.multiply_folding: _emit_folded_product,
}
