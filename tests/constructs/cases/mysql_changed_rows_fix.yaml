# expect dispatch.book/recoverability: proven
# The client sets `CLIENT_FOUND_ROWS`.
externals:
  carrier: {idempotency: by_key, once_per: step}
services:
  dispatch:
    tables:
      loads: {key: load_id, columns: {owner: {optional: string}}, initial: {owner: null}}
    operations:
      book:
        request: {fields: {booking_id: string, load_id: string}, identity: booking_id}
        steps:
          - transaction:
              - update: loads
                key: input.load_id
                where: row.owner == null or row.owner == input.booking_id
                set: {owner: input.booking_id}
                as: is_owner
            isolation: mysql_repeatable_read
          - {if: not is_owner, then: {return: taken, rejected: true}}
          - {call: carrier, key: input.booking_id}
runtime:
  services:
    dispatch: {affected_rows: matched}
