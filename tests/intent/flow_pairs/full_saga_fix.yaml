# An orchestrated saga of four services with a timer; the bug ignores a payment that arrives after the expiry.
# expect sale/invariants: proven
x-id: &id {fields: {order_id: string}, identity: order_id}
x-v: &v {order_id: input.order_id}
topics: {reserve: *id, reserved: *id, charge: *id, charged: *id, declined: *id, refund: *id, release: *id, ship: *id}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], failed_outcomes: declined}
  refunds: {idempotency: by_key}
  carrier: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, refunded, shipped], invariant: row.refunded + row.shipped <= row.charged, final_state: row.charged == row.refunded + row.shipped, covers: [psp, refunds, carrier]}
services:
  orders:
    tables: {orders: {key: order_id, columns: {status: [new, paying, paid, failed]}, initial: absent}}
    operations:
      place: {request: *id, steps: [{transaction: [{insert: orders, key: input.order_id, values: {status: new}, on_conflict: ignore, as: won}, {if: won, then: [{publish: reserve, outbox: events, values: *v}]}]}]}
      on_reserved: {subscribe: reserved, steps: [{transaction: [{update: orders, key: input.order_id, where: row.status == new, set: {status: paying}, as: won}, {if: won, then: [{publish: charge, outbox: events, values: *v}]}]}]}
      on_declined: {subscribe: declined, steps: [{transaction: [{update: orders, key: input.order_id, where: row.status == paying, set: {status: failed}, as: won}, {if: won, then: [{publish: release, outbox: events, values: *v}]}]}]}
      on_charged:
        subscribe: charged
        steps:
          - transaction:
              - {read: orders, key: input.order_id, for_update: true, as: current}
              - {if: current.status == paying, then: [{update: orders, key: input.order_id, set: {status: paid}}, {publish: ship, outbox: events, values: *v}]}
              - {if: current.status == failed, then: [{publish: refund, outbox: events, values: *v}]}
      expire: {poll: {table: orders, where: row.status == paying and expired()}, steps: [{transaction: [{update: orders, key: input.order_id, where: row.status == paying, set: {status: failed}, as: won}, {if: won, then: [{publish: release, outbox: events, values: *v}]}]}]}
  stock:
    tables: {holds: {key: order_id, columns: {active: bool}, initial: absent}}
    operations:
      reserve: {subscribe: reserve, steps: [{insert: holds, key: input.order_id, values: {active: true}, on_conflict: ignore}, {publish: reserved, values: *v}]}
      release: {subscribe: release, steps: [{update: holds, key: input.order_id, set: {active: false}}]}
  billing:
    operations:
      charge: {subscribe: charge, steps: [{call: psp, key: input.order_id, as: payment, counts: {sale.charged: input.order_id}}, {if: payment.outcome == ok, then: [{publish: charged, values: *v}], else: [{publish: declined, values: *v}]}]}
      refund: {subscribe: refund, steps: [{call: refunds, key: input.order_id, counts: {sale.refunded: input.order_id}}]}
  shipping:
    operations:
      ship: {subscribe: ship, steps: [{call: carrier, key: input.order_id, counts: {sale.shipped: input.order_id}}]}
runtime:
  operations:
    orders.on_reserved: {delivery: at_least_once}
    orders.on_declined: {delivery: at_least_once}
    orders.on_charged: {delivery: at_least_once}
    stock.reserve: {delivery: at_least_once}
    stock.release: {delivery: at_least_once}
    billing.charge: {delivery: at_least_once}
    billing.refund: {delivery: at_least_once}
    shipping.ship: {delivery: at_least_once}
