# `working` keeps every peer from the ticket between the two commits, and freezes `is_express`.
# expect shop.process/idempotency: proven
# expect shop.process/recoverability: proven
# expect shop.process/race_freedom: proven
# expect shop.cancel/recoverability: proven
# expect shop.close/recoverability: proven
topics:
  events: {fields: {id: string, key: string}, identity: id}
externals:
  psp: {idempotency: by_key}
services:
  shop:
    tables:
      tickets: {key: id, columns: {phase: [pending, working, done, closed, refused], is_express: bool}}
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
      cancel:
        request: {fields: {id: string, key: string}, identity: id}
        steps: [{update: tickets, key: input.key, where: row.phase == pending, set: {phase: refused}}]
      upgrade:
        request: {fields: {id: string, key: string}, identity: id}
        steps: [{update: tickets, key: input.key, where: row.phase == pending, set: {is_express: true}}]
      close:
        request: {fields: {id: string, key: string}, identity: id}
        steps: [{update: tickets, key: input.key, where: row.phase == done, set: {phase: closed}}]
