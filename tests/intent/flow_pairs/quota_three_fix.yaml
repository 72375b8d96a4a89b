# At most two bonuses per customer after registration; the bug has no guard..
# expect quota/invariants: proven
externals:
  vouchers: {idempotency: by_key}
flows:
  quota: {key: customer_id, counters: [granted], invariant: row.granted <= 2, covers: vouchers}
services:
  promotions:
    operations:
      grant:
        request: {fields: {order_id: string, customer_id: string}, identity: order_id}
        steps: [{call: vouchers, key: input.customer_id, counts: {quota.granted: input.customer_id}}]

