externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
topics:
  paid: {fields: {order_id: string}, identity: order_id}
services:
  shop:
    tables:
      orders: {key: order_id, columns: {status: [pending, paid, declined], attempt: int}, initial: absent}
      customers: {key: customer_id, columns: {points: int, spent: int}, initial: present}
    operations:
      checkout:
        request: {fields: {order_id: string, customer_id: string, amount: {int: {min: 1}}}, identity: order_id}
        requires: {result_replay: true, serialization: {key: customer_id}}
        steps:
          - lock: customer
            key: input.customer_id
            lifetime: ttl
            steps:
              - {insert: orders, key: input.order_id, values: {status: pending, attempt: 0}, on_conflict: ignore}
              - {read: orders, key: input.order_id, as: order}
              - {if: order.status == paid, then: {return: ok}}
              - {call: psp, key: input.order_id, values: {amount: input.amount}, as: charge}
              - if: charge.outcome == declined
                then:
                  - {update: orders, key: input.order_id, set: {status: declined}}
                  - return: declined
              - {read: customers, key: input.customer_id, as: customer}
              - transaction:
                  - {update: orders, key: input.order_id, set: {status: paid}}
                  - {update: customers, key: input.customer_id, set: {points: customer.points + 1, spent: customer.spent + input.amount}}
                  - {publish: paid, outbox: events, values: {order_id: input.order_id}}
runtime:
  operations:
    shop.checkout: {routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
