# Only orders of exactly a promotion's amount count; the bug's key is per event.
# expect gifts/invariants: proven
topics:
  paid: {fields: {event_id: string, order_id: string, amount: int}, identity: event_id}
externals:
  vouchers: {idempotency: by_key}
flows:
  gifts: {key: order_id, counters: [large], invariant: row.large <= 1, covers: vouchers}
services:
  promotions:
    operations:
      grant: {subscribe: paid, steps: [{call: vouchers, key: input.order_id, counts: {gifts.large: {key: input.order_id, when: input.amount > 5000}}}]}
runtime:
  operations:
    promotions.grant: {delivery: at_least_once}
