# A peer takes the slots only while a ticket is `working`, which no serial execution shows it.
# expect shop.process/recoverability: disproven
topics:
  events: {fields: {id: string, key: string}, identity: id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      tickets: {key: id, columns: {phase: [pending, working, done, closed, refused], is_express: bool}, initial: {phase: pending}}
      slots: {key: key, columns: {free: int}, initial: present}
    operations:
      process:
        request: {fields: {id: string, key: string}, identity: id}
        steps:
          - transaction:
              - {read: tickets, key: input.id, for_update: true, as: ticket}
              - {if: "ticket.phase not in (pending, working)", then: [{return: refused}]}
              - {if: ticket.phase == pending, then: [{update: tickets, key: input.id, set: {phase: working}}]}
          - {read: tickets, key: input.id, as: frozen}
          - {if: frozen.is_express, then: [{call: psp, key: input.id}]}
          - transaction:
              - {update: tickets, key: input.id, where: row.phase == working, set: {phase: done}, as: is_done}
              - {if: not is_done, then: [{return: ok}]}
              - {update: slots, key: input.key, where: row.free > 0, set: {free: row.free - 1}, as: has_slot}
              - {if: has_slot, then: [{publish: events, outbox: out, values: {id: input.id, key: input.key}}]}
      preempt:
        request: {fields: {id: string, key: string, slot: string}, identity: id}
        steps:
          - transaction:
              - {read: tickets, key: input.key, for_update: true, as: ticket}
              - {if: ticket.phase == working, then: [{update: slots, key: input.slot, set: {free: 0}}]}
