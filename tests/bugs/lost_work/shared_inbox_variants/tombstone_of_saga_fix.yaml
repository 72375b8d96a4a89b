# A compensation that overtakes its reservation leaves a row, and the reservation then does nothing.
# expect stock.reserve/recoverability: proven
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  saga:
    operations:
      place:
        request: {fields: {request_id: string, sku: string}, identity: request_id}
        steps:
          - {call: stock.reserve, values: {request_id: input.request_id, sku: input.sku}, as: hold}
          - {call: psp, key: input.request_id, as: payment}
          - {if: payment.outcome == declined, then: {call: stock.release, values: {request_id: input.request_id, sku: input.sku}, compensates: hold}}
  stock:
    tables:
      holds: {key: request_id, columns: {state: [held, released]}, initial: absent, bookkeeping: true}
      items: {key: sku, columns: {free: int}, initial: present}
    operations:
      reserve:
        request: {fields: {request_id: string, sku: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: holds, key: input.request_id, values: {state: held}, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: items, key: input.sku, set: {free: row.free - 1}}}
      release:
        request: {fields: {request_id: string, sku: string}, identity: request_id}
        steps:
          - transaction:
              - {insert: holds, key: input.request_id, values: {state: released}, on_conflict: ignore}
              - {update: holds, key: input.request_id, where: row.state == held, set: {state: released}, as: was_held}
              - {if: was_held, then: {update: items, key: input.sku, set: {free: row.free + 1}}}
