# The order service orchestrates the saga. Its outbox tables are also the state of the saga: here
# they are the built-in outbox and two tables. An order has one saga, so one identifier stands for both.
topics:
  payment_request:
    fields: {order_id: string, customer_id: string, price: {int: {min: 1}}, action: [pending, cancelled]}
    identity: [order_id, action]
  approval_request:
    fields: {order_id: string}
    identity: order_id
services:
  order:
    tables:
      orders:
        key: order_id
        columns: {customer_id: string, price: {int: {min: 1}}, status: [pending, paid, approved, cancelling, cancelled]}
        initial: absent
        transitions: {status: {pending: [paid, cancelled], paid: [approved, cancelling], cancelling: [cancelled]}}
      requests: {key: request_id, initial: absent, bookkeeping: true}
      payment_sagas:
        key: order_id
        columns: {state: [started, processing, succeeded, compensated], version: int}
        initial: absent
      approval_sagas:
        key: order_id
        columns: {state: [processing, succeeded, compensating, compensated], version: int}
        initial: absent
    operations:
      create:
        request: {fields: {request_id: string, customer_id: string, price: {int: {min: 1}}}, identity: request_id}
        steps:
          - let: {order_id: fresh()}
          - transaction:
              - {insert: requests, key: input.request_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {insert: orders, key: order_id, values: {customer_id: input.customer_id, price: input.price, status: pending}}
              - {insert: payment_sagas, key: order_id, values: {state: started, version: 0}}
              - publish: payment_request
                outbox: payment_outbox
                values: {order_id: order_id, customer_id: input.customer_id, price: input.price, action: pending}
      on_payment:
        subscribe: {topic: payment_response, batch: true}
        steps:
          - transaction:
              - {read: payment_sagas, key: input.order_id, as: saga}
              - if: input.message == decided and input.status == completed
                then:
                  - {if: saga.state != started, then: {return: ok}}
                  - {read: orders, key: input.order_id, as: order}
                  - {if: not exists(order), then: {return: ok}}
                  - {if: order.status != pending, then: {fail: wrong_state}}
                  - {update: orders, key: input.order_id, set: {status: paid}}
                  - {update: payment_sagas, key: input.order_id, where: row.version == saga.version, set: {state: processing, version: saga.version + 1}, as: is_saved}
                  - {if: not is_saved, then: {return: ok, rollback: true}}
                  - {insert: approval_sagas, key: input.order_id, values: {state: processing, version: 0}}
                  - {publish: approval_request, outbox: approval_outbox, values: {order_id: input.order_id}}
                else:
                  - {if: not (saga.state == processing or (input.message == decided and saga.state == started)), then: {return: ok}}
                  - {read: orders, key: input.order_id, as: order}
                  - {if: not exists(order), then: {return: ok}}
                  - {if: order.status != cancelling and order.status != pending, then: {return: wrong_state, abandoned: true}}
                  - {update: orders, key: input.order_id, set: {status: cancelled}}
                  - {update: payment_sagas, key: input.order_id, where: row.version == saga.version, set: {state: compensated, version: saga.version + 1}, as: is_saved}
                  - {if: not is_saved, then: {return: ok, rollback: true}}
                  - if: input.message == cancelled
                    then:
                      - {update: approval_sagas, key: input.order_id, where: row.state == compensating, set: {state: compensated, version: row.version + 1}, as: is_closed}
                      - {if: not is_closed, then: {return: no_compensating_row, rollback: true, abandoned: true}}
      on_approval:
        subscribe: {topic: approval_response, batch: true}
        steps:
          - transaction:
              - {read: approval_sagas, key: input.order_id, as: saga}
              - {if: saga.state != processing, then: {return: ok}}
              - {read: orders, key: input.order_id, for_update: true, as: order}
              - {if: not exists(order), then: {return: ok}}
              - {if: order.status != paid, then: {fail: wrong_state}}
              - if: input.status == approved
                then:
                  - {update: orders, key: input.order_id, set: {status: approved}}
                  - {update: approval_sagas, key: input.order_id, where: row.version == saga.version, set: {state: succeeded, version: saga.version + 1}, as: is_saved}
                  - {if: not is_saved, then: {return: ok, rollback: true}}
                  - {update: payment_sagas, key: input.order_id, where: row.state == processing, set: {state: succeeded, version: row.version + 1}, as: is_closed}
                  - {if: not is_closed, then: {fail: no_processing_row}}
                else:
                  - {update: orders, key: input.order_id, set: {status: cancelling}}
                  - {update: approval_sagas, key: input.order_id, where: row.version == saga.version, set: {state: compensating, version: saga.version + 1}, as: is_saved}
                  - {if: not is_saved, then: {return: ok, rollback: true}}
                  - publish: payment_request
                    outbox: payment_outbox
                    values: {order_id: input.order_id, customer_id: order.customer_id, price: order.price, action: cancelled}
runtime:
  topics:
    payment_request: {preset: {broker: kafka, key: order_id, idempotent_producer: true}, publish_order: preserved}
    approval_request: {preset: {broker: kafka, key: order_id}}
  operations:
    order.create: {routing: round_robin}
    order.on_payment: {preset: {broker: kafka, key: order_id, acknowledge: after_handler, on_failure: retry}, pool: order_payment_listeners}
    order.on_approval: {preset: {broker: kafka, key: order_id, acknowledge: after_handler, on_failure: retry}, pool: order_approval_listeners, early_inputs: excluded}
  pools:
    order_payment_listeners: {preset: kafka, concurrency: 1}
    order_approval_listeners: {preset: kafka, concurrency: 1}
