# The correct twin of counter_read_by_subscriber_bug.yaml.
# expect bill.issue/race_freedom: proven
topics:
  issued: {fields: {invoice_id: string, shop_id: string, number: int}, identity: [invoice_id]}
services:
  bill:
    tables:
      series: {key: [shop_id], columns: {last: int}, initial: present}
      invoices: {key: [invoice_id], columns: {number: int}, initial: absent}
      inbox: {key: [invoice_id], bookkeeping: true, initial: absent}
    operations:
      issue:
        request: {fields: {invoice_id: string, shop_id: string}, identity: [invoice_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.invoice_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: series, key: input.shop_id, set: {last: row.last + 1}}
          - {read: series, key: input.shop_id, as: current}
          - {publish: issued, outbox: events, values: {invoice_id: input.invoice_id, shop_id: input.shop_id, number: current.last}}
      print:
        subscribe: issued
        steps:
        - {insert: invoices, key: input.invoice_id, values: {number: input.number}, on_conflict: ignore}
runtime:
  operations:
    bill.issue: {routing: round_robin}
    bill.print: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
