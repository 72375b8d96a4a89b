# The callee returns one account for two orders, whose updates then race.
# expect billing.credit/race_freedom: unknown
services:
  accounts:
    tables:
      orders: {key: order_id, columns: {account_id: string}, initial: present}
    operations:
      find:
        request: &order {fields: {order_id: string}, identity: order_id}
        steps:
          - {read: orders, key: input.order_id, as: order}
          - {return: ok, values: {account_id: order.account_id}}
  billing:
    tables:
      balances: {key: account_id, columns: {total: int}, initial: present}
    operations:
      credit:
        request: *order
        steps:
          - {call: accounts.find, values: {order_id: input.order_id}, as: found}
          - {read: balances, key: found.account_id, as: balance}
          - {update: balances, key: found.account_id, set: {total: balance.total + 1}}
