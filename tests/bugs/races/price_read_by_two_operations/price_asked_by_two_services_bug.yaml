# The charge and the refund each ask for the price, which changes in between.
# expect billing.refund/race_freedom: not_proven
topics:
  placed:
    fields: {order_id: string, sku: string}
    identity: [order_id]
  returned:
    fields: {order_id: string, sku: string}
    identity: [order_id]
services:
  billing:
    tables:
      prices:
        key: [sku]
        columns: {price: int}
        initial: present
      wallets:
        key: [order_id]
        columns: {balance: int}
        initial: present
      returns:
        key: [order_id]
        initial: absent
        bookkeeping: true
      edits:
        key: [request_id]
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      charge:
        subscribe: placed
        steps:
        - transaction:
          - insert: inbox
            key: [input.order_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - {read: prices, key: input.sku, as: item}
          - update: wallets
            key: input.order_id
            set: {balance: row.balance - item.price}
      refund:
        subscribe: returned
        steps:
        - transaction:
          - {insert: returns, key: input.order_id, on_conflict: ignore, as: is_new}
          - {read: prices, key: input.sku, as: item}
          - if: is_new
            then:
              update: wallets
              key: input.order_id
              set: {balance: row.balance + item.price}
      set_price:
        request:
          fields: {request_id: string, sku: string, price: int}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: edits, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: prices
              key: input.sku
              set: {price: input.price}
runtime:
  operations:
    billing.charge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.refund: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    billing.set_price: {routing: round_robin}
