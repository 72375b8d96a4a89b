"""Limits on the contents of model files. `retrycheck.files` has those on their number and size."""

MAX_NESTING_DEPTH = 160
# The aliases of a file may add ALIAS_BASE_BYTES plus ALIAS_RATIO times the size of the file.
ALIAS_BASE_BYTES = 2**16
ALIAS_RATIO = 30
MAX_NAME_LENGTH = 512
# Counted after `match` and `for_each` are desugared, as is the nesting of steps.
MAX_STEPS_PER_OPERATION = 1000
MAX_EXPRESSION_LENGTH = 8192
MAX_EXPRESSION_TOKENS = 400
MAX_EXPRESSION_DEPTH = 40
# Each `expired()` of a condition doubles the transitions of its step.
MAX_EXPIRED_CALLS = 4
MAX_LET_BINDINGS = 256
# Of fields, columns, names in a list, and literals in a list.
MAX_ITEM_COUNT = 1000
# Of a list that is the argument of a procedure, with the lists that it passes on.
MAX_KEY_PARTS = 1000
MAX_INTEGER = 10**15
# Of `N * expression`. The factors that cannot be built by doubling share the second limit.
MAX_FACTOR = 10**6
MAX_WRITTEN_TERMS = 2000
# The values that one result of `derive` holds.
MAX_DERIVED_PARTS = 16
# `bounds.items`.
DEFAULT_ITEM_COUNT = 2
MAX_LIST_ELEMENTS = 16
MAX_DIAGNOSTICS = 1000
