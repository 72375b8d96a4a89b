# The fetch and the store happen under the lock of the cached row, in one transaction.
# expect quoting.refresh/race_freedom: not_disproven
topics:
  tariff_touched: {fields: {edit: string, lane: string}, identity: edit}
services:
  tariffs:
    tables:
      edits: {key: edit, initial: absent, bookkeeping: true}
      lanes: {key: lane, columns: {price: string}, initial: present}
    operations:
      set_price:
        request: {fields: {edit: string, lane: string, price: string}, identity: edit}
        steps:
          - transaction:
              - {insert: edits, key: input.edit, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: lanes, key: input.lane, set: {price: input.price}}
              - {publish: tariff_touched, outbox: o, values: {edit: input.edit, lane: input.lane}}
      price_of:
        request: {fields: {lane: string}, identity: lane}
        steps:
          - {read: lanes, key: input.lane, as: l}
          - {return: ok, values: {price: l.price}}
  quoting:
    tables:
      refreshed: {key: edit, initial: absent, bookkeeping: true}
      price_list: {key: lane, columns: {price: string}, initial: present}
    operations:
      refresh:
        subscribe: tariff_touched
        steps:
          - transaction:
              - {insert: refreshed, key: input.edit, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {read: price_list, key: input.lane, for_update: true}
              - {call: tariffs.price_of, values: {lane: input.lane}, as: source}
              - {update: price_list, key: input.lane, set: {price: source.price}}
runtime:
  operations:
    tariffs.set_price: {routing: round_robin}
    tariffs.price_of: {routing: round_robin}
    quoting.refresh: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
