# expect billing.refund/idempotency: proven
# Each refund has the field by which it is routed.
topics:
  commands:
    fields: {command_id: string}
    identity: command_id
    messages:
      charge: {order_id: string, amount: int}
      refund: {payment_id: string, amount: int}
services:
  billing:
    tables:
      inbox: {key: command_id, bookkeeping: true, initial: absent}
      payments: {key: payment_id, columns: {refunded: int}, initial: present}
    operations:
      refund:
        subscribe: {topic: commands, messages: refund}
        steps:
          - {read: inbox, key: input.command_id, as: mark}
          - {if: exists(mark), then: {return: ok}}
          - transaction:
              - {update: payments, key: input.payment_id, set: {refunded: row.refunded + input.amount}}
              - {insert: inbox, key: input.command_id, on_conflict: ignore}
runtime:
  operations:
    billing.refund: {delivery: at_least_once, routing: {key: payment_id}, pool: workers}
  pools:
    workers: {concurrency: 1, handoff: exclusive}
