# expect reports.store/idempotency: not_disproven
# The commit of a repeat changes nothing.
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
