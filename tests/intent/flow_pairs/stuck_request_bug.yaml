# A request charges, and then fails for ever if the account's row is absent.
# expect sale/invariants: disproven
externals:
  psp: {idempotency: by_key}
flows:
  sale: {key: order_id, counters: [charged, booked], final_state: row.charged == row.booked, covers: psp}
services:
  billing:
    tables: {accounts: {key: customer_id, initial: any}, bookings: {key: order_id, initial: absent}}
    operations:
      pay:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps:
          - {read: accounts, key: input.customer_id, as: account}
          - {call: psp, key: input.order_id, counts: {sale.charged: input.order_id}}
          - {if: not exists(account), then: [{fail: unknown_account}]}
          - {insert: bookings, key: input.order_id, on_conflict: ignore, counts: {sale.booked: input.order_id}}

