# The fragments of composed_models.py. A word in capitals that stands for a step is replaced by the
# steps of one fragment of that group. `OWN` is the name of the operation, and `_N` a number that
# keeps the names of two fragments apart.
HANDLER:
  - [BEFORE, DEDUPLICATED, AFTER]
  - [BEFORE, DEDUPLICATED, AFTER]
  - [DEDUPLICATED]
  - [DEDUPLICATED]
  - [BEFORE, {transaction: [GUARDED]}, AFTER]
  - [{transaction: [GUARDED]}]
  - [{transaction: [CHANGE]}]
  - [CHANGE, AFTER]
  - [BEFORE, SEND, AFTER]
  - [DEDUPLICATED, {transaction: [GUARDED]}]
  - - {insert: claims, key: [OWN, input.id], values: {stage: started}, on_conflict: ignore, as: won_N}
    - if: not won_N
      then:
        - {read: claims, key: [OWN, input.id], as: claim_N}
        - {if: claim_N.stage == done, then: [{return: ok}]}
        - {if: not expired(), then: [{fail: in_progress}]}
    - SEND
    - {update: claims, key: [OWN, input.id], set: {stage: done}}
  - - {read: inbox, key: [OWN, input.id], as: seen_N}
    - {if: exists(seen_N), then: [{return: ok}]}
    - SEND
    - transaction: [{insert: inbox, key: [OWN, input.id]}, CHANGE]
  - - {insert: inbox, key: [OWN, input.id], on_conflict: ignore, as: is_new_N}
    - {if: is_new_N, then: [{call: mail}]}
UNITS:
  - [UNIT]
  - [UNIT, UNIT]
  - [UNIT, UNIT]
  - [CHECK, UNIT]
  - [UNIT, CHECK, UNIT]
  - [CHECK, UNIT, SEND]
  - [UNIT, SEND, UNIT]
  - - {call: coin, as: reply_N}
    - {update: orders, key: input.id, where: reply_N.outcome == tails, set: {stock: 5}}
    - AFTER
  - [SEND, UNIT, CHECK]
  - [{call: fraud, as: reply_N}, {if: reply_N.outcome == denied, then: [SEND], else: [SEND]}]
  - - {read: orders, key: input.key, as: order_N}
    - {if: order_N.status == new, then: [SEND, STATEMENT], else: [AFTER]}
  - - {read: holds, key: input.key, as: hold_N}
    - {if: exists(hold_N), then: [SEND], else: [UNIT]}
    - AFTER
  - - transaction:
        - {insert: inbox, key: [OWN_N, input.id], on_conflict: ignore, as: is_new_N}
        - if: is_new_N
          then:
            - {read: holds, key: input.key, as: hold_N}
            - {if: exists(hold_N), then: [SECONDARY]}
            - {insert: holds, key: input.key, values: {reason: OWN}, on_conflict: ignore}
UNIT:
  - [STATEMENT]
  - [{transaction: [STATEMENT, STATEMENT]}]
  - [{transaction: [CHECK, STATEMENT]}]
  - [{transaction: [GUARDED]}]
  - - transaction:
        - {insert: inbox, key: [OWN_N, input.id], on_conflict: ignore, as: is_new_N}
        - {if: is_new_N, then: [STATEMENT]}
  - - transaction:
        - {insert: inbox, key: [OWN_N, input.id], on_conflict: ignore, as: is_new_N}
        - {if: is_new_N, then: [CHECK, STATEMENT, STATEMENT]}
  - - transaction:
        - {insert: inbox, key: [shared, input.id], on_conflict: ignore, as: is_new_N}
        - {if: is_new_N, then: [CHANGE]}
STATEMENT:
  - [SECONDARY]
  - [SECONDARY]
  - [{update: orders, key: input.key, where: row.status == new, set: {status: paid}}]
  - [{update: orders, key: input.key, where: row.status == paid, set: {status: sent}}]
  - [{update: orders, key: input.key, set: {status: sent}}]
  - [{update: orders, key: input.key, set: {stock: row.stock + 1}}]
  - [{update: orders, key: input.id, set: {stock: 5}}]
  - [{insert: orders, key: input.key, values: {status: new, stock: 1, version: 0}, on_conflict: ignore}]
  - [{delete: orders, key: input.key}]
  - [{delete: orders, key: input.key, where: row.status == paid}]
  - [{insert: holds, key: input.key, values: {reason: OWN}, on_conflict: ignore}]
  - [{update: holds, key: input.key, set: {reason: final}}]
  - [{update: positions, key: input.key, where: row.version < input.version, set: {version: input.version}}]
  - [{insert: claims, key: [OWN, input.id], values: {stage: started}, on_conflict: ignore}]
  - [{update: claims, key: [OWN, input.id], set: {stage: done}}]
CHECK:
  - [{read: orders, key: input.key, as: order_N}, {if: order_N.status != new, then: [EXIT]}]
  - [{read: orders, key: input.key, as: order_N}, {if: order_N.status == new, then: [EXIT]}]
  - [{read: orders, key: input.key, as: order_N}, {if: not exists(order_N), then: [EXIT]}]
  - - {read: orders, key: input.key, for_update: true, as: order_N}
    - {if: order_N.status == sent, then: [EXIT]}
  - [{read: holds, key: input.key, as: hold_N}, {if: exists(hold_N), then: [EXIT]}]
  - [{read: holds, key: input.key, as: hold_N}, {if: not exists(hold_N), then: [EXIT]}]
  - [{read: holds, key: input.key, as: hold_N}, {if: hold_N.reason == first, then: [EXIT]}]
  - [{read: claims, key: [OWN, input.id], as: claim_N}, {if: claim_N.stage == done, then: [EXIT]}]
  - - {read: positions, key: input.key, as: position_N}
    - {if: position_N.version >= input.version, then: [EXIT]}
EXIT:
  - [{return: ok}]
  - [{return: ok}]
  - [{return: ok, rollback: true}]
  - [{return: skipped, rejected: true}]
  - [{fail: later}]
DEDUPLICATED:
  - - transaction:
        - {insert: inbox, key: [OWN, input.id], on_conflict: ignore, as: is_new_N}
        - {if: is_new_N, then: [CHANGE]}
  - - transaction:
        - {insert: inbox, key: [OWN, input.id], on_conflict: ignore, as: is_new_N}
        - {if: not is_new_N, then: [{return: ok}]}
        - CHANGE
  - - transaction:
        - {read: inbox, key: [OWN, input.id], as: seen_N}
        - {if: not exists(seen_N), then: [{insert: inbox, key: [OWN, input.id]}, CHANGE]}
  - - transaction:
        - {read: inbox, key: [OWN, input.id], as: seen_N}
        - if: not exists(seen_N)
          then: [CHANGE, {insert: inbox, key: [OWN, input.id], on_conflict: ignore}]
  - - let: {token_N: fresh()}
    - transaction:
        - insert: replies
          key: [OWN, input.id]
          values: {decision: accepted, token: token_N}
          on_conflict: ignore
          as: is_new_N
        - if: is_new_N
          then:
            - {update: orders, key: input.key, where: row.stock > 0, set: {stock: row.stock - 1}, as: changed_N}
            - if: changed_N
              then: [SECONDARY]
              else: [{update: replies, key: [OWN, input.id], set: {decision: refused}}]
    - {read: replies, key: [OWN, input.id], as: stored_N}
    - {if: stored_N.decision == refused, then: [{return: refused}]}
    - AFTER
    - {return: ok, values: {token: stored_N.token}}
GUARDED:
  - - {update: orders, key: input.key, where: row.status == new, set: {status: paid}, as: changed_N}
    - {if: changed_N, then: [SECONDARY]}
  - - {update: orders, key: input.key, where: row.status == paid, set: {status: sent}, as: changed_N}
    - {if: changed_N, then: [SECONDARY]}
  - - {read: orders, key: input.key, for_update: true, as: order_N}
    - if: order_N.status == new
      then: [{update: orders, key: input.key, set: {status: paid}}, SECONDARY]
  - - {read: orders, key: input.key, as: order_N}
    - if: order_N.status == paid
      then:
        - update: orders
          key: input.key
          where: row.version == order_N.version
          set: {status: sent, version: order_N.version + 1}
          as: swapped_N
        - {if: not swapped_N, then: [{fail: conflict}]}
        - SECONDARY
  - - insert: orders
      key: input.key
      values: {status: new, stock: 1, version: 0}
      on_conflict: ignore
      as: changed_N
    - {if: changed_N, then: [SECONDARY]}
  - - update: positions
      key: input.key
      where: row.version < input.version
      set: {version: input.version}
      as: changed_N
    - {if: changed_N, then: [SECONDARY]}
  - - insert: positions
      key: input.key
      values: {version: input.version, token: input.id}
      on_conflict: update
      where: row.version < input.version
  - - {read: positions, key: input.key, for_update: true, as: position_N}
    - {if: position_N.version >= input.version, then: [{return: ok}]}
    - {update: positions, key: input.key, set: {version: input.version}}
CHANGE:
  - [GUARDED]
  - [GUARDED]
  - [SECONDARY, SECONDARY]
  - [{update: orders, key: input.key, set: {stock: row.stock + 1}, required: true}, SECONDARY]
  - - {update: orders, key: input.key, where: row.stock > 0, set: {stock: row.stock - 1}, as: changed_N}
    - {if: changed_N, then: [SECONDARY], else: [SECONDARY]}
  - - {read: orders, key: input.key, for_update: true, as: order_N}
    - if: order_N.stock > 0
      then: [{update: orders, key: input.key, set: {stock: order_N.stock - 1}}, SECONDARY]
      else: [SECONDARY]
  - - {read: orders, key: input.key, as: order_N}
    - {if: not exists(order_N), then: [{fail: missing}]}
    - update: orders
      key: input.key
      where: row.version == order_N.version
      set: {stock: order_N.stock + 1, version: order_N.version + 1}
      as: swapped_N
    - {if: not swapped_N, then: [{fail: conflict}]}
  - [{update: orders, key: input.key, set: {status: new}}]
  - [{update: orders, key: input.key, set: {status: sent}}]
  - [{update: positions, key: input.key, set: {token: input.id}}]
  - [{update: positions, key: input.key, set: {version: 0}}]
  - [{delete: orders, key: input.key}]
  - [{update: orders, key: input.key, set: {stock: row.stock + input.amount}}]
  - [{update: totals, key: input.key, where: row.total == 1, set: {total: 0}}]
  - [{update: orders, key: input.key, where: row.status != sent, set: {stock: input.amount}}]
  - [{read: totals, key: all, as: total_N}, {if: total_N.total == 1, then: [SECONDARY]}]
  - [{read: holds, key: input.key, as: hold_N}, {if: exists(hold_N), then: [SECONDARY]}]
  - [{read: history, key: input.key, as: entry_N}, {if: not exists(entry_N), then: [SECONDARY]}]
  - [{delete: holds, key: input.key, as: changed_N}, {if: changed_N, then: [SECONDARY]}]
  - [{insert: holds, key: input.id, values: {reason: OWN}}]
  - - {read: positions, key: input.key, as: position_N}
    - {publish: events, outbox: out, values: {id: input.id, key: position_N.token}}
SECONDARY:
  - [{publish: events, outbox: out, values: {id: fresh(), key: input.key}}]
  - [{publish: events, outbox: out, values: {id: input.id, key: input.key}}]
  - [{publish: events, outbox: out, values: {id: input.key, key: OWN}}]
  - [{insert: history, key: input.key, values: {kind: kind_N}}]
  - [{insert: history, key: input.key, values: {kind: kind_N}}]
  - [{insert: totals, key: all, values: {total: 1}, on_conflict: update, set: {total: row.total + 1}}]
  - [{insert: holds, key: input.key, values: {reason: OWN}, on_conflict: ignore}]
  - [{insert: holds, key: input.id, values: {reason: OWN}, on_conflict: update}]
  - [{delete: holds, key: input.key}]
  - [{read: settings, key: OWN, as: setting_N}, {if: setting_N.enabled, then: [SECONDARY]}]
SEND:
  - [{call: psp, key: [OWN, step_N, input.id], values: {key: input.key}}]
  - [{call: psp, key: [any, step, input.key]}]
  - - {call: bank, key: [OWN, step_N, input.id], as: reply_N}
    - {if: reply_N.outcome == declined, then: [{return: declined}]}
  - - {call: rates, as: reply_N}
    - {if: reply_N.outcome == unavailable, then: [{fail: later}]}
  - [{call: fraud, as: reply_N}, {if: reply_N.outcome == denied, then: [{return: denied}]}]
  - [{publish: events, values: {id: input.id, key: input.key}}]
  - [{call: remote.accept, values: {id: input.id, key: input.key}}]
  - [{call: mail}]
  - - {call: bank, key: [any, step, input.key], as: reply_N}
    - {call: psp, key: [any, step, reply_N.token], values: {key: input.key}}
  - [{call: coin, as: reply_N}, {if: reply_N.outcome == tails, then: [{return: tails}]}]
BEFORE:
  - []
  - [SEND]
  - [SEND]
  - [{if: input.urgent, then: [{return: ok}]}]
  - [{if: input.urgent, then: [{fail: invalid}]}]
  - [{read: orders, key: input.key, as: order_N}, {if: not exists(order_N), then: [{return: gone}]}]
  - [{read: orders, key: input.key, as: order_N}, {if: order_N.status == sent, then: [{return: ok}]}]
  - [{call: mail, bookkeeping: true, on_timeout: []}]
AFTER:
  - []
  - []
  - [SEND]
  - [SECONDARY]
# Handlers with several commits on one row, with optional steps, and their peers.
STAGED_HANDLER:
  - - transaction:
        - {read: tickets, key: input.id, for_update: true, as: ticket}
        - {if: "ticket.phase not in (pending, working)", then: [{return: refused}]}
        - if: ticket.phase == pending
          then: [TICKET_REFUSAL, {update: tickets, key: input.id, set: {phase: working}}, TICKET_OPTION]
    - {read: tickets, key: input.id, as: frozen}
    - FROZEN_SEND
    - transaction:
        - {update: tickets, key: input.id, where: row.phase == working, set: {phase: done}, as: is_done}
        - {if: not is_done, then: [{return: ok}]}
        - FROZEN_WORK
  - - {update: tickets, key: input.id, where: row.phase == pending, set: {phase: working}}
    - {read: tickets, key: input.id, as: frozen}
    - {if: frozen.phase != working, then: [{return: ok}]}
    - FROZEN_SEND
    - transaction:
        - {update: tickets, key: input.id, where: row.phase == working, set: {phase: done}, as: is_done}
        - {if: is_done, then: [FROZEN_WORK]}
  - - transaction:
        - {insert: tickets, key: input.id, values: {phase: pending, is_express: false}, on_conflict: ignore, as: is_new}
        - if: is_new
          then:
            - {read: orders, key: input.key, for_update: true, as: order}
            - if: not exists(order) or order.status == sent
              then: [{update: tickets, key: input.id, set: {phase: refused}}, {return: refused}]
            - {update: tickets, key: input.id, set: {is_express: order.stock > 0}}
            - ORDER_OPTION
    - {read: tickets, key: input.id, as: frozen}
    - {if: frozen.phase == refused, then: [{return: refused}]}
    - RECOVERY_POINTS
  - - OPTIONAL_SEND
    - transaction:
        - {insert: inbox, key: [OWN, input.id], on_conflict: ignore, as: is_new}
        - {if: not is_new, then: [{return: ok}]}
        - {read: orders, key: input.key, for_update: true, as: order}
        - {if: not exists(order) or order.status == sent, then: [EXIT]}
        - ORDER_OPTION
        - ORDER_OPTION
    - OPTIONAL_SEND
  - - {read: orders, key: input.key, as: order}
    - {if: not exists(order) or order.status == sent, then: [EXIT]}
    - transaction:
        - {insert: inbox, key: [OWN, input.id], on_conflict: ignore, as: is_new}
        - {if: not is_new, then: [{return: ok}]}
        - {update: orders, key: input.key, where: row.version == order.version, set: {version: order.version + 1}, as: swapped}
        - {if: not swapped, then: [{fail: conflict}]}
        - ORDER_OPTION
  - [OPTIONAL_SEND, DEDUPLICATED, OPTIONAL_SEND]
RECOVERY_POINTS:
  - - if: frozen.phase == pending
      then:
        - FROZEN_SEND
        - transaction:
            - {update: tickets, key: input.id, where: row.phase == pending, set: {phase: working}, as: is_working}
            - {if: is_working, then: [SECONDARY]}
    - {read: tickets, key: input.id, as: later}
    - if: later.phase == working
      then: [FROZEN_SEND, {update: tickets, key: input.id, where: row.phase == working, set: {phase: done}}]
  - - transaction:
        - {read: tickets, key: input.id, for_update: true, as: later}
        - {if: later.phase == pending, then: [FROZEN_SEND, SECONDARY, {update: tickets, key: input.id, set: {phase: done}}]}
  - [FROZEN_SEND]
TICKET_REFUSAL:
  - []
  - [{if: ticket.is_express and input.urgent, then: [{update: tickets, key: input.id, set: {phase: refused}}, {return: refused}]}]
TICKET_OPTION:
  - []
  - [SECONDARY]
  - [{if: ticket.is_express, then: [SECONDARY]}]
  - [{if: input.urgent, then: [{update: tickets, key: input.id, set: {is_express: true}}], else: [SECONDARY]}]
  - [ORDER_WORK]
FROZEN_SEND:
  - []
  - [{call: psp, key: [OWN, step_N, input.id], values: {is_express: frozen.is_express}}]
  - [{if: frozen.is_express, then: [{call: psp, key: [OWN, step_N, input.id]}]}]
  - [{if: frozen.is_express or input.urgent, then: [SEND], else: [AFTER]}]
FROZEN_WORK:
  - [SECONDARY]
  - [{if: frozen.is_express, then: [SECONDARY]}]
  - [ORDER_WORK]
  - [{if: frozen.is_express, then: [ORDER_WORK]}]
ORDER_WORK:
  - - {read: orders, key: input.key, for_update: true, as: order_N}
    - {if: order_N.stock > 0, then: [{update: orders, key: input.key, set: {stock: row.stock - 1}}]}
  - [{update: orders, key: input.key, where: row.status == new, set: {status: paid}}]
ORDER_OPTION:
  - [{if: order.stock > 0, then: [{update: orders, key: input.key, set: {stock: order.stock - 1}}], else: [SECONDARY]}]
  - [{if: input.urgent, then: [{update: orders, key: input.key, set: {status: paid}}, {if: order.status == new, then: [SECONDARY]}]}]
  - - {if: order.status == new, then: [{let: {fee_N: 1}}], else: [{let: {fee_N: order.stock}}]}
    - {update: orders, key: input.key, set: {stock: row.stock + fee_N}}
  - - if: input.urgent
      then:
        - {read: totals, key: input.key, for_update: true, as: total_N}
        - {if: total_N.total == 1, then: [EXIT]}
        - {update: totals, key: input.key, set: {total: total_N.total + 1}}
  - - {if: input.urgent, then: [{read: holds, key: input.key, as: hold_N}]}
    - {if: exists(hold_N), then: [SECONDARY]}
  - [{if: order.status == paid, then: [STATEMENT], else: [STATEMENT]}]
  - [{if: order.status == paid, then: [SEND]}]
OPTIONAL_SEND:
  - []
  - [{if: input.urgent, then: [SEND]}]
  - [{if: input.urgent, then: [SEND], else: [SEND]}]
  - - {if: input.urgent, then: [{call: bank, key: [OWN, step_N, input.id], as: reply_N}]}
    - {if: reply_N.outcome == declined, then: [SEND]}
  - [{read: holds, key: input.key, as: hold_N}, {if: exists(hold_N), then: [SEND]}]
  - [{read: settings, key: OWN, as: setting_N}, {if: setting_N.enabled, then: [SEND]}]
STAGED_PEER:
  - [TICKET_CHANGE]
  - [TICKET_CHANGE]
  - [{transaction: [TICKET_CHANGE, SECONDARY]}]
  - - transaction:
        - {insert: inbox, key: [OWN, input.id], on_conflict: ignore, as: is_new}
        - {if: is_new, then: [TICKET_CHANGE]}
  - - transaction:
        - {insert: inbox, key: [OWN, input.id], on_conflict: ignore, as: is_new}
        - {if: is_new, then: [{update: orders, key: input.key, set: {stock: row.stock + 1, version: row.version + 1}}]}
  - [{transaction: [GUARDED]}]
TICKET_CHANGE:
  - [{update: tickets, key: input.key, where: row.phase == pending, set: {phase: refused}}]
  - [{update: tickets, key: input.key, where: row.phase == pending, set: {is_express: true}}]
  - [{update: tickets, key: input.key, where: row.phase == done, set: {phase: closed}}]
  - - {update: tickets, key: input.key, where: row.phase == done, set: {phase: closed}, as: is_closed_N}
    - {if: is_closed_N, then: [SECONDARY]}
  - [{update: tickets, key: input.key, where: row.phase != working, set: {is_express: true}}]
  - [{update: tickets, key: input.key, where: row.phase == working, set: {phase: pending}}]
  - [{update: tickets, key: input.key, set: {is_express: true}}]
  - [{read: tickets, key: input.key, as: ticket_N}, {if: ticket_N.phase == working, then: [STATEMENT]}]
