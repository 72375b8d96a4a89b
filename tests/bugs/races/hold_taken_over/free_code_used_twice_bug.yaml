# A timer releases the hold of a one-off code, and a second checkout takes it. Both checkouts then use it.
# expect promos.consume/recoverability: not_proven
topics:
  checkout_completed: {fields: {checkout: string, code: string}, identity: checkout}
services:
  checkout:
    operations:
      complete:
        request: {fields: {checkout: string, code: string}, identity: checkout}
        steps:
          - {call: promos.hold, values: {checkout: input.checkout, code: input.code}, as: hold}
          - {if: hold.outcome == taken, then: {return: code_taken, rejected: true}}
          - {publish: checkout_completed, values: {checkout: input.checkout, code: input.code}}
  promos:
    tables:
      codes: {key: code, columns: {state: [free, held, used], holder: {optional: string}}, initial: {state: free, holder: null}}
      holds: {key: checkout, columns: {granted: bool}, initial: absent, bookkeeping: true}
      uses: {key: checkout, initial: absent, bookkeeping: true}
    operations:
      hold:
        request: {fields: {checkout: string, code: string}, identity: checkout}
        steps:
          - transaction:
              - {insert: holds, key: input.checkout, values: {granted: false}, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {update: codes, key: input.code, where: row.state == free, set: {state: held, holder: input.checkout}, as: got}
                  - {update: holds, key: input.checkout, set: {granted: got}}
              - {read: holds, key: input.checkout, as: h}
              - {if: not h.granted, then: {return: taken, rejected: true}}
      release:
        poll: {table: codes, where: row.state == held and expired(), identity: holder}
        steps: {update: codes, key: input.code, where: row.state == held and row.holder == input.holder, set: {state: free, holder: null}}
      consume:
        subscribe: checkout_completed
        steps:
          - transaction:
              - {insert: uses, key: input.checkout, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: codes, key: input.code, set: {state: used, holder: input.checkout}}
runtime:
  operations:
    checkout.complete: {routing: round_robin}
    promos.hold: {routing: round_robin}
    promos.release: {routing: round_robin}
    promos.consume: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
