# `mail.notify` can get `created` before the order is stored. It then acknowledges without its mail.
# expect mail.notify/recoverability: not_proven
topics:
  order_events:
    fields: {event_id: string, order_id: string, kind: [created, confirmed]}
    identity: event_id
    open: true  # The shop, which is outside the model, sends `created`.
externals:
  mailer: {idempotency: by_key, once_per: step}
runtime:
  operations:
    orders.handle: {delivery: at_least_once, early_inputs: excluded}
    mail.notify: {delivery: at_least_once, early_inputs: possible}
services:
  orders:
    tables:
      orders: {key: order_id, initial: absent}
      confirmations: {key: order_id, initial: absent}
    operations:
      handle:
        subscribe: order_events
        steps:
          - match: input.kind
            cases:
              created:
                - transaction:
                    - {insert: orders, key: input.order_id, on_conflict: ignore, as: is_new}
                    - if: is_new
                      then: {publish: order_events, outbox: events, values: {event_id: fresh(), order_id: input.order_id, kind: confirmed}}
              confirmed:
                - {insert: confirmations, key: input.order_id, on_conflict: ignore}
      get:
        request: {fields: {request_id: string, order_id: string}, identity: request_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {return: missing}}
  mail:
    operations:
      notify:
        subscribe: order_events
        steps:
          - {call: orders.get, values: {request_id: fresh(), order_id: input.order_id}, as: answer, bookkeeping: true}
          - {if: answer.outcome == missing, then: {return: ok}}
          - {call: mailer, key: input.event_id}
