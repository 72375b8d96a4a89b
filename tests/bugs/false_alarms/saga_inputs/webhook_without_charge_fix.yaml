# No webhook reports a charge that the provider has not applied.
# expect payments.pay/recoverability: not_disproven
topics:
  psp_webhooks: {fields: {webhook: string, intent: string}, identity: webhook}
  payment_succeeded: {fields: {event: string, intent: string, booking: string, amount: int}, identity: event}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
services:
  payments:
    tables:
      intents: {key: intent, columns: {booking: string, amount: int, state: [pending, succeeded, declined]}, initial: absent}
    operations:
      pay:
        request: {fields: {intent: string, booking: string, amount: int}, identity: intent}
        steps:
          - {insert: intents, key: input.intent, values: {booking: input.booking, amount: input.amount, state: pending}, on_conflict: ignore}
          - {call: psp, key: input.intent, values: {amount: input.amount}, on_timeout: {return: processing}, as: charge}
          - if: charge.outcome == declined
            then:
              - {update: intents, key: input.intent, where: row.state == pending, set: {state: declined}}
              - return: declined
          - transaction:
              - {update: intents, key: input.intent, where: row.state == pending, set: {state: succeeded}, as: is_first}
              - {if: is_first, then: {publish: payment_succeeded, outbox: o, values: {event: fresh(), intent: input.intent, booking: input.booking, amount: input.amount}}}
      on_webhook:
        subscribe: psp_webhooks
        steps:
          - transaction:
              - {update: intents, key: input.intent, where: row.state == pending, set: {state: succeeded}, as: is_first}
              - {read: intents, key: input.intent, as: i}
              - {if: is_first, then: {publish: payment_succeeded, outbox: o, values: {event: fresh(), intent: input.intent, booking: i.booking, amount: i.amount}}}
      reconcile:
        poll: {table: intents, where: row.state == pending and expired()}
        steps:
          - {call: psp, key: input.intent, values: {amount: input.amount}, as: charge}
          - if: charge.outcome == declined
            then:
              - {update: intents, key: input.intent, where: row.state == pending, set: {state: declined}}
              - return: ok
          - transaction:
              - {update: intents, key: input.intent, where: row.state == pending, set: {state: succeeded}, as: is_first}
              - {if: not is_first, then: {return: ok}}
              - {publish: payment_succeeded, outbox: o, values: {event: fresh(), intent: input.intent, booking: input.booking, amount: input.amount}}
  bookings:
    tables:
      inbox: {key: event, initial: absent, bookkeeping: true}
      bookings: {key: booking, columns: {paid: int}, initial: present}
    operations:
      on_payment:
        subscribe: payment_succeeded
        steps:
          - transaction:
              - {insert: inbox, key: input.event, on_conflict: ignore, as: is_new}
              - {if: is_new, then: {update: bookings, key: input.booking, set: {paid: row.paid + input.amount}}}
runtime:
  operations:
    payments.pay: {routing: round_robin}
    payments.on_webhook: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
    payments.reconcile: {routing: round_robin}
    bookings.on_payment: {delivery: at_least_once, routing: round_robin}
