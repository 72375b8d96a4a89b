# One callee increments the counter and a second reads it, so two invoices get one number.
# expect bill.issue/race_freedom: not_proven
services:
  numbers:
    tables:
      series: {key: [shop_id], columns: {last: int}, initial: present}
      inbox: {key: [invoice_id], bookkeeping: true, initial: absent}
    operations:
      peek:
        request: {fields: {shop_id: string}, identity: [shop_id]}
        steps:
        - {read: series, key: input.shop_id, as: current}
        - {return: ok, values: {last: current.last}}
      advance:
        request: {fields: {invoice_id: string, shop_id: string}, identity: [invoice_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.invoice_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: series, key: input.shop_id, set: {last: row.last + 1}}
  bill:
    tables:
      invoices: {key: [invoice_id], columns: {number: string}, initial: absent}
    operations:
      issue:
        request: {fields: {invoice_id: string, shop_id: string}, identity: [invoice_id]}
        steps:
        - {call: numbers.advance, values: {invoice_id: input.invoice_id, shop_id: input.shop_id}}
        - {call: numbers.peek, as: peeked, values: {shop_id: input.shop_id}}
        - {insert: invoices, key: input.invoice_id, values: {number: peeked.last}, on_conflict: ignore}
runtime:
  operations:
    numbers.peek: {routing: round_robin}
    numbers.advance: {routing: round_robin}
    bill.issue: {routing: round_robin}
