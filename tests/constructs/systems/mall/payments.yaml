topics:
  payment_commands:
    fields: {command_id: {namespace: messages}, saga_id: string, step: string, payment_id: string}
    identity: command_id
  invoice_events:
    fields: {event_id: {namespace: messages}, order_id: string}
    identity: event_id
services:
  payments:
    tables:
      inbox: {key: message_id, initial: absent, bookkeeping: true}
      payments: {key: payment_id}
      invoices:
        key: invoice_id
        columns: {amount: int, status: [pending, paid, canceled]}
        initial: absent
        transitions: {status: {pending: [paid, canceled]}}
    operations:
      confirm:
        subscribe: payment_commands
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.command_id
              body:
                - {read: payments, key: input.payment_id, as: payment}
                - if: exists(payment)
                  then: {use: reply, arguments: {result: success}}
                  else: {use: reply, arguments: {result: failure}}
      on_order_readied:
        subscribe: {topic: order_events, messages: readied}
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.event_id
              body: {insert: invoices, key: input.order_id, values: {amount: input.total, status: pending}, on_conflict: ignore}
        requires: {idempotency: {key: order_id}}
      pay_invoice:
        request: {fields: {invoice_id: string}, identity: invoice_id}
        steps:
          - transaction:
              - {read: invoices, key: input.invoice_id, for_update: true, as: invoice}
              - {if: invoice.status != pending, then: {return: not_pending}}
              - {publish: invoice_events, outbox: outbox, values: {event_id: fresh(), order_id: input.invoice_id}}
              - {update: invoices, key: input.invoice_id, set: {amount: invoice.amount, status: paid}}
      cancel_invoice:
        request: {fields: {invoice_id: string}, identity: invoice_id}
        steps:
          - transaction:
              - {read: invoices, key: input.invoice_id, for_update: true, as: invoice}
              - {if: invoice.status != pending, then: {return: not_pending}}
              - {update: invoices, key: input.invoice_id, set: {amount: invoice.amount, status: canceled}}
runtime:
  operations:
    payments.confirm: {delivery: at_least_once, routing: round_robin}
    payments.on_order_readied: {delivery: at_least_once, routing: round_robin}
    payments.pay_invoice: {routing: round_robin}
    payments.cancel_invoice: {routing: round_robin}
