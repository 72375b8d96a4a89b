# Each tick publishes a charge while the subscription is due. Another service charges, and the provider's webhook clears it.
# expect bill.tick/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
topics:
  ticks: {fields: {tick_id: string, subscription_id: string}, identity: [tick_id]}
  charges: {fields: {tick_id: string, subscription_id: string}, identity: [tick_id]}
  webhooks: {fields: {subscription_id: string}, identity: [subscription_id]}
services:
  bill:
    tables:
      subscriptions: {key: [subscription_id], columns: {status: [due, charging, paid]}, initial: present}
      inbox: {key: [tick_id], bookkeeping: true, initial: absent}
    operations:
      tick:
        subscribe: ticks
        steps:
        - transaction:
          - {insert: inbox, key: input.tick_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {read: subscriptions, key: input.subscription_id, as: subscription, for_update: true}
          - if: subscription.status == due
            then:
            - {publish: charges, outbox: events, values: {tick_id: input.tick_id, subscription_id: input.subscription_id}}
      on_charged:
        subscribe: webhooks
        steps:
        - {update: subscriptions, key: input.subscription_id, set: {status: paid}}
  pay:
    operations:
      charge:
        subscribe: charges
        steps:
        - {call: psp, key: input.tick_id, values: {subscription_id: input.subscription_id}}
runtime:
  operations:
    bill.tick: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    bill.on_charged: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    pay.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
