# An order workflow in Go, on Temporal.
externals:
  inventory: {idempotency: by_key, once_per: order_id}
  billing: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined}
  carrier: {idempotency: by_key, once_per: order_id}
services:
  orders:
    tables:
      orders: {key: order_id, columns: {status: [pending, processing, completed, failed]}, initial: absent}
    operations:
      run:
        request: {fields: {order_id: string, amount: int}, identity: order_id}
        durable: true
        steps:
          - {insert: orders, key: input.order_id, values: {status: pending}, on_conflict: ignore}
          - {call: inventory, key: input.order_id}
          - {update: orders, key: input.order_id, where: row.status == pending, set: {status: processing}}
          - let: {charge_key: fresh()}
          - {call: billing, key: charge_key, values: {amount: input.amount}, as: charge}
          - if: charge.outcome == declined
            then:
              - {update: orders, key: input.order_id, set: {status: failed}}
              - return: failed
          - {call: carrier, key: input.order_id}
          - {update: orders, key: input.order_id, set: {status: completed}}
runtime:
  operations:
    orders.run: {routing: round_robin, restarts: excluded}
