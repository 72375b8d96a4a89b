# The correct twin of number_from_max_in_callee_bug.yaml.
# expect bill.issue/race_freedom: proven
services:
  numbers:
    tables:
      series: {key: [shop_id], columns: {last: int}, initial: present}
      inbox: {key: [invoice_id], bookkeeping: true, initial: absent}
      taken: {key: [invoice_id], columns: {number: int}, initial: absent}
    operations:
      peek:
        request: {fields: {shop_id: string}, identity: [shop_id]}
        steps:
        - {read: series, key: input.shop_id, as: current}
        - {return: ok, values: {next: current.last + 1}}
      advance:
        request: {fields: {invoice_id: string, shop_id: string}, identity: [invoice_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.invoice_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: series, key: input.shop_id, set: {last: row.last + 1}}
      take:
        request: {fields: {invoice_id: string, shop_id: string}, identity: [invoice_id]}
        steps:
        - transaction:
          - {read: series, key: input.shop_id, as: current, for_update: true}
          - {insert: taken, key: input.invoice_id, values: {number: current.last + 1}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: [{update: series, key: input.shop_id, set: {last: row.last + 1}}]}
          - {read: taken, key: input.invoice_id, as: record}
          - {if: record.number == null, then: [{fail: missing}]}
          - {return: ok, values: {next: record.number}}
  bill:
    tables:
      invoices: {key: [invoice_id], columns: {number: string}, initial: absent}
    operations:
      issue:
        request: {fields: {invoice_id: string, shop_id: string}, identity: [invoice_id]}
        steps:
        - {call: numbers.take, as: peeked, values: {invoice_id: input.invoice_id, shop_id: input.shop_id}}
        - {insert: invoices, key: input.invoice_id, values: {number: peeked.next}, on_conflict: ignore}
runtime:
  operations:
    numbers.peek: {routing: round_robin}
    numbers.advance: {routing: round_robin}
    numbers.take: {routing: round_robin}
    bill.issue: {routing: round_robin}
