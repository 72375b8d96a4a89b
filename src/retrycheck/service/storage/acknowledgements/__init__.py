"""The acknowledgement log: a copy, outside the store, of each irreplaceable row that was confirmed.

Such a row only moves forward: a blob is immutable, a run ends once, a token is revoked once, and
the version of a project grows. Repair is therefore an idempotent merge, with no order among
writers. docs/acknowledgement-log.md has the protocol.
"""
