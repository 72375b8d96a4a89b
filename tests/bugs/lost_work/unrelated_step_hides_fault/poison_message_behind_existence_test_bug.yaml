# A message of one kind fails on every delivery. An earlier branch returns for a row that is never missing.
# expect mail.notify/recoverability: not_proven
topics:
  shipment_events:
    fields: {event_id: string, order_id: string, kind: [created, cancelled, delayed]}
    identity: event_id
externals:
  mailer: {idempotency: by_key, once_per: step}
services:
  mail:
    tables:
      orders: {key: order_id, columns: {email: string}, initial: present}
    operations:
      notify:
        subscribe: shipment_events
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {if: not exists(order), then: {return: unknown_order}}
          - match: input.kind
            cases:
              created: {call: mailer, key: input.event_id, values: {template: confirmation}}
              cancelled: {call: mailer, key: input.event_id, values: {template: cancellation}}
            else: {fail: unknown_kind}
runtime:
  operations:
    mail.notify: {delivery: at_least_once}
