# Correct: two independent notices that can bounce.
# expected failure: a faulty design has the same steps
# expect app.on_paid/recoverability: proven
topics:
  shipped: {fields: {order_id: string}, identity: order_id}
  paid: {fields: {order_id: string}, identity: order_id}
externals:
  mailer: {idempotency: by_key, outcomes: [sent, bounced], failed_outcomes: bounced}
services:
  app:
    operations:
      on_shipped: {subscribe: shipped, steps: {call: mailer, key: [input.order_id, shipped]}}
      on_paid: {subscribe: paid, steps: {call: mailer, key: [input.order_id, paid]}}
runtime: {operations: {app.on_shipped: {delivery: at_least_once}, app.on_paid: {delivery: at_least_once}}}
