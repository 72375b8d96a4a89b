# The hold expires between the reservation and its confirmation, which misses. The customer is charged without a seat.
# expect checkout.buy/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
services:
  checkout:
    operations:
      buy:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - call: seats.hold
          values: {order_id: input.order_id}
        - {call: psp, key: input.order_id}
        - call: seats.confirm
          values: {order_id: input.order_id}
  seats:
    tables:
      holds:
        key: [order_id]
        columns:
          status: [held, sold, lapsed]
        initial: absent
    operations:
      hold:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - insert: holds
          key: input.order_id
          values: {status: held}
          on_conflict: ignore
      confirm:
        request:
          fields: {order_id: string}
          identity: [order_id]
        steps:
        - update: holds
          key: input.order_id
          where: row.status == held
          set: {status: sold}
      expire:
        poll: {table: holds, where: row.status == held and expired()}
        steps:
        - update: holds
          key: input.order_id
          where: row.status == held
          set: {status: lapsed}
runtime:
  operations:
    checkout.buy: {routing: round_robin}
    seats.hold: {routing: round_robin}
    seats.confirm: {routing: round_robin}
    seats.expire: {routing: round_robin}
