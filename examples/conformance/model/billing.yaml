topics:
  orders:
    fields: {order_id: string, customer_id: string, amount: int}
    identity: order_id
  cancellations: {fields: {order_id: string}, identity: order_id}
  payments: {fields: {order_id: string}, identity: order_id}
  refunds: {fields: {order_id: string}, identity: order_id}

externals:
  psp: {idempotency: by_key, once_per: order_id, outcomes: [ok, declined], failed_outcomes: declined}

services:
  billing:
    tables:
      accounts: {key: customer_id, columns: {points: int}, initial: present}
      payments: {key: order_id, columns: {amount: int, status: [paid, refunded]}, initial: absent}
      redemptions: {key: request_id, columns: {points: int}, initial: absent}
    operations:
      charge:
        subscribe: orders
        steps:
          - {call: psp, key: input.order_id, values: {amount: input.amount}, as: charge}
          - if: charge.outcome == declined
            then:
              - return: declined
          - transaction:
              - insert: payments
                key: input.order_id
                values: {amount: input.amount, status: paid}
                on_conflict: ignore
                as: inserted
              - if: inserted
                then:
                  - {update: accounts, key: input.customer_id, set: {points: row.points + input.amount}}
                  - {publish: payments, outbox: events, values: {order_id: input.order_id}}
      cancel:
        subscribe: cancellations
        steps:
          - isolation: snapshot
            transaction:
              - {read: payments, key: input.order_id, as: payment}
              - if: payment.status == paid
                then:
                  - {update: payments, key: input.order_id, set: {status: refunded}}
                  - {publish: refunds, outbox: events, values: {order_id: input.order_id}}
      redeem:
        request:
          fields: {request_id: string, customer_id: string, points: int}
          identity: request_id
        steps:
          - transaction:
              - {read: accounts, key: input.customer_id, for_update: true, as: account}
              - {read: redemptions, key: input.request_id, as: earlier}
              - if: exists(earlier)
                then:
                  - return: ok
              - if: account.points < input.points
                then:
                  - return: insufficient
              - {insert: redemptions, key: input.request_id, values: {points: input.points}}
              - {update: accounts, key: input.customer_id, set: {points: account.points - input.points}}

runtime:
  operations:
    billing.charge: {delivery: at_least_once}
    billing.cancel: {delivery: at_least_once, early_inputs: excluded}
