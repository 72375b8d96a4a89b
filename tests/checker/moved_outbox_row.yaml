# A redelivery debits the credit twice: the relay moves the outbox row out of the key that guards the debit.
topics:
  payment_request:
    fields: {saga_id: string, order_id: string, customer_id: string, price: {int: {min: 1}}}
    identity: saga_id
  payment_response:
    fields: {saga_id: string, order_id: string, status: [completed, cancelled, failed]}
    identity: [saga_id, status]
services:
  payment:
    tables:
      credit: {key: customer_id, columns: {total: int}, initial: present, invariant: row.total >= 0}
      history: {key: [customer_id, entry_id], columns: {amount: int}, initial: absent}
      payments: {key: order_id, columns: {customer_id: string, price: int, status: [completed, cancelled, failed]}, unique: false, initial: absent}
      outbox:
        key: [saga_id, result, relay_status]
        columns: {result: [completed, cancelled, failed], relay_status: [started, sent], order_id: string}
        initial: absent
        bookkeeping: true
    operations:
      on_request:
        subscribe: payment_request
        steps:
          - {read: outbox, key: [input.saga_id, completed, sent], as: done}
          - if: exists(done)
            then:
              - {publish: payment_response, values: {saga_id: input.saga_id, order_id: done.order_id, status: completed}, bookkeeping: true}
              - return: ok
          - transaction:
              - {read: credit, key: input.customer_id, as: entry}
              - if: entry.total >= input.price
                then:
                  - {insert: payments, key: input.order_id, values: {customer_id: input.customer_id, price: input.price, status: completed}}
                  - {update: credit, key: input.customer_id, set: {total: entry.total - input.price}}
                  - {insert: history, key: [input.customer_id, fresh()], values: {amount: 0 - input.price}}
                  - {insert: outbox, key: [input.saga_id, completed, started], values: {order_id: input.order_id}, on_conflict: ignore, as: is_new}
                else:
                  - {insert: payments, key: input.order_id, values: {customer_id: input.customer_id, price: input.price, status: failed}}
                  - {insert: outbox, key: [input.saga_id, failed, started], values: {order_id: input.order_id}, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok, rollback: true}}
      relay:
        poll: {table: outbox, where: row.relay_status == started}
        steps:
          - {publish: payment_response, values: {saga_id: input.saga_id, order_id: input.order_id, status: input.result}}
          - transaction:
              - {delete: outbox, key: [input.saga_id, input.result, started]}
              - {insert: outbox, key: [input.saga_id, input.result, sent], values: {order_id: input.order_id}}
runtime:
  topics:
    payment_response: {preset: {broker: kafka, key: saga_id}}
  operations:
    payment.on_request: {preset: {broker: kafka, key: saga_id, acknowledge: after_handler, on_failure: retry}, pool: payment_listeners}
    payment.relay: {routing: round_robin}
  pools:
    payment_listeners: {preset: kafka, concurrency: 1}
