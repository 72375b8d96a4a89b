# Both buyers are charged the price, and only one gets the seat.
# expect shop.buy/race_freedom: not_proven
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      seats: {key: seat_id, columns: {status: [free, sold], owner: {optional: string}}, initial: present}
      prices: {key: name, columns: {cents: int}, initial: present}
    operations:
      buy:
        request: {fields: {order_id: string, seat_id: string}, identity: order_id}
        steps:
          - {read: prices, key: "'seat'", as: p}
          - {call: psp, key: input.order_id, values: {amount: p.cents}}
          - {update: seats, key: input.seat_id, where: row.status == free, set: {status: sold, owner: input.order_id}}
