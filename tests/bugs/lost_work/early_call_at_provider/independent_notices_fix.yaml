# Two independent notices each end on purpose if they bounce.
# expect app.on_paid/recoverability: proven
# expect app.on_paid/idempotency: proven
# expect app.on_shipped/recoverability: proven
# expect app.on_shipped/idempotency: proven
topics:
  shipped: {fields: {order_id: string}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: by_key, outcomes: [sent, bounced], failed_outcomes: bounced}
services:
  app:
    operations:
      on_shipped:
        subscribe: shipped
        steps:
          - {call: mailer, key: [input.order_id, shipped], as: mail}
          - {if: mail.outcome == bounced, then: {return: bounced, abandoned: true}}
      on_paid:
        subscribe: paid
        steps:
          - {call: mailer, key: [input.order_id, paid], as: mail}
          - {if: mail.outcome == bounced, then: {return: bounced, abandoned: true}}
runtime:
  operations:
    app.on_shipped: {delivery: at_least_once, early_inputs: excluded}
    app.on_paid: {delivery: at_least_once, early_inputs: excluded}
