# The reservation expires between its test and the charge.
# expect shop.confirm/race_freedom: not_proven
externals: {psp: {idempotency: by_key}}
services:
  shop:
    tables:
      reservations: {key: reservation_id, columns: {status: [held, confirmed, expired]}, initial: {status: [held]}}
    operations:
      confirm:
        request: {fields: {reservation_id: string}, identity: reservation_id}
        steps:
          - {read: reservations, key: input.reservation_id, as: r}
          - {if: r.status != held, then: {return: gone}}
          - {call: psp, key: input.reservation_id}
          - {update: reservations, key: input.reservation_id, where: row.status == held, set: {status: confirmed}}
      expire:
        poll: {table: reservations, where: row.status == held and expired()}
        steps:
          - {update: reservations, key: input.reservation_id, where: row.status == held, set: {status: expired}}
