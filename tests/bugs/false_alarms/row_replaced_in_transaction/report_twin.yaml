# One transaction deletes the row and inserts it with the same values.
# expect reports.store/idempotency: proven
# expected failure: each statement counts as work, although the commit changes nothing
services:
  reports:
    tables:
      totals: {key: day, columns: {amount: int}, initial: absent}
    operations:
      store:
        request: {fields: {day: string, amount: int}, identity: day}
        steps:
          - transaction:
              - {delete: totals, key: input.day}
              - {insert: totals, key: input.day, values: {amount: input.amount}}
runtime:
  operations:
    reports.store: {routing: round_robin}
