# A food-ordering system in Java, on Kafka and PostgreSQL, with its faults corrected.
# The corrected outbox is unique by order and action. The original index has the status of the relay,
# which no step may change.
topics:
  payment_response:
    fields: {order_id: string}
    identity: [order_id, message]
    messages:
      decided: {status: [completed, failed]}
      cancelled: {}
services:
  payment:
    tables:
      credit: {key: customer_id, columns: {total: int}, initial: present, invariant: row.total >= 0}
      history: {key: entry_id, columns: {customer_id: string, amount: int}, initial: absent}
      payments:
        key: payment_id
        columns: {order_id: string, customer_id: string, price: {int: {min: 1}}, status: [completed, cancelled, failed]}
        unique_indexes: {by_order: order_id}
        initial: absent
      responses:
        key: response_id
        columns: {order_id: string, action: [pending, cancelled]}
        unique_indexes: {by_saga: [order_id, action]}
        initial: absent
        bookkeeping: true
    operations:
      on_request:
        subscribe: {topic: payment_request, batch: true}
        steps:
          - transaction:
              - {insert: responses, key: fresh(), values: {order_id: input.order_id, action: input.action}, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - if: input.action == pending
                then:
                  - {update: credit, key: input.customer_id, where: row.total >= input.price, set: {total: row.total - input.price}, as: is_debited}
                  - {if: is_debited, then: {let: {result: completed}}, else: {let: {result: failed}}}
                  - {insert: payments, key: fresh(), values: {order_id: input.order_id, customer_id: input.customer_id, price: input.price, status: result}, on_conflict: ignore, as: is_first}
                  - {if: not is_first, then: {return: ok, rollback: true}}
                  - {if: is_debited, then: {insert: history, key: fresh(), values: {customer_id: input.customer_id, amount: -1 * input.price}}}
                  - {publish: payment_response, message: decided, outbox: outbox, values: {order_id: input.order_id, status: result}}
                else:
                  - {read: payments, index: by_order, key: input.order_id, for_update: true, as: payment}
                  - {if: not exists(payment), then: {return: ok}}
                  - {if: payment.status != completed, then: {return: ok}}
                  - {update: payments, key: payment.payment_id, set: {status: cancelled}}
                  - {update: credit, key: payment.customer_id, set: {total: row.total + payment.price}}
                  - {insert: history, key: fresh(), values: {customer_id: payment.customer_id, amount: payment.price}}
                  - {publish: payment_response, message: cancelled, outbox: outbox, values: {order_id: input.order_id}}
runtime:
  topics:
    payment_response: {preset: {broker: kafka, key: order_id}}
  operations:
    payment.on_request: {preset: {broker: kafka, key: order_id, acknowledge: after_handler, on_failure: retry}, pool: payment_listeners, early_inputs: excluded}
  pools:
    payment_listeners: {preset: kafka, concurrency: 1}
