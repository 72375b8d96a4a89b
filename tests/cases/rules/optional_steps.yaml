# Conditional calls, reads and writes around a compare-and-set.
# expect shop.process/idempotency: proven
# expect shop.process/recoverability: proven
# expect shop.process/race_freedom: proven
topics:
  events: {fields: {id: string, key: string}, identity: id}
externals:
  psp: {idempotency: by_key, outcomes: [ok, declined], transient_outcomes: [unavailable]}
services:
  shop:
    tables:
      inbox: {key: [consumer, id], bookkeeping: true, initial: absent}
      orders: {key: key, columns: {version: int, stock: int, slot_id: {optional: string}}}
      slots: {key: key, columns: {free: int}, initial: present}
    operations:
      process:
        request: {fields: {id: string, key: string, urgent: bool}, identity: id}
        steps:
          - if: input.urgent
            then:
              - {call: psp, key: input.id, as: charge}
              - {if: charge.outcome == unavailable, then: [{fail: later}]}
              - {let: {count: 2}}
            else: [{let: {count: 1}}]
          - {if: charge.outcome == declined, then: [{return: declined}]}
          - {read: orders, key: input.key, as: order}
          - {if: not exists(order), then: [{return: unknown}]}
          - transaction:
              - {insert: inbox, key: [process, input.id], on_conflict: ignore, as: is_new}
              - {if: not is_new, then: [{return: ok}]}
              - {update: orders, key: input.key, where: row.version == order.version, set: {version: order.version + 1}, as: swapped}
              - {if: not swapped, then: [{fail: conflict}]}
              - if: order.stock >= count
                then: [{update: orders, key: input.key, set: {stock: order.stock - count}}]
                else: [{publish: events, outbox: out, values: {id: input.id, key: input.key}}]
              - if: order.slot_id != null
                then:
                  - {read: slots, key: order.slot_id, for_update: true, as: slot}
                  - {if: slot.free > 0, then: [{update: slots, key: order.slot_id, set: {free: slot.free - 1}, bookkeeping: true}]}
