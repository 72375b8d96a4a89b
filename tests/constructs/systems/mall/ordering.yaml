# Each consumer gives up after five deliveries, and `at_least_once` says that it never does.
topics:
  order_events:
    fields: {event_id: {namespace: messages}, order_id: string}
    identity: event_id
    messages:
      created: {customer_id: string, payment_id: string}
      decided: {status: [rejected, approved, canceled]}
      readied: {total: int}
  order_commands:
    fields: {command_id: {namespace: messages}, saga_id: string, step: string, order_id: string}
    identity: command_id
    messages: {reject: {}, approve: {}}
procedures:
  decide_order:
    parameters: {read_version: value, decision: value}
    steps:
      - use: save_version
        arguments: {aggregates: orders, aggregate_id: input.order_id, read_version: read_version, new_status: decision}
      - {publish: order_events, message: decided, outbox: outbox, values: {event_id: fresh(), order_id: input.order_id, status: decision}}
services:
  ordering:
    tables:
      inbox: {key: message_id, initial: absent, bookkeeping: true}
      orders:
        key: order_id
        columns: {total: int, status: [pending, rejected, approved, canceled, ready, completed], version: int}
        initial: absent
        transitions: {status: {pending: [rejected, approved, canceled], approved: [ready], ready: [completed]}}
    operations:
      on_checked_out:
        subscribe: basket_events
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.event_id
              body:
                - {insert: orders, key: input.basket_id, values: {total: input.total, status: pending, version: 1}, on_conflict: ignore, as: is_new}
                - if: is_new
                  then:
                    - publish: order_events
                      message: created
                      outbox: outbox
                      values: {event_id: fresh(), order_id: input.basket_id, customer_id: input.customer_id, payment_id: input.payment_id}
        requires: {idempotency: {key: basket_id}}
      on_command:
        subscribe: order_commands
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.command_id
              body:
                - {read: orders, key: input.order_id, as: order}
                - {if: not exists(order), then: {fail: no_order}}
                - if: order.status != pending
                  then: [{use: reply, arguments: {result: failure}}, {return: ok}]
                - match: input.message
                  cases:
                    approve: {use: decide_order, arguments: {read_version: order.version, decision: approved}}
                    reject: {use: decide_order, arguments: {read_version: order.version, decision: rejected}}
                - {use: reply, arguments: {result: success}}
      on_shopping_completed:
        subscribe: shopping_events
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.event_id
              body:
                - {read: orders, key: input.order_id, as: order}
                - {if: not exists(order), then: {fail: no_order}}
                - {if: order.status != approved, then: {return: ok}}
                - use: save_version
                  arguments: {aggregates: orders, aggregate_id: input.order_id, read_version: order.version, new_status: ready}
                - {publish: order_events, message: readied, outbox: outbox, values: {event_id: fresh(), order_id: input.order_id, total: order.total}}
      cancel:
        request: {fields: {order_id: string}, identity: order_id}
        steps:
          - transaction:
              - {read: orders, key: input.order_id, as: order}
              - {if: order.status != pending, then: {return: not_pending}}
              - {use: decide_order, arguments: {read_version: order.version, decision: canceled}}
runtime:
  operations:
    ordering.on_checked_out: {delivery: at_least_once, routing: round_robin}
    ordering.on_command: {delivery: at_least_once, routing: round_robin}
    ordering.on_shopping_completed: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
    ordering.cancel: {routing: round_robin}
