# A subscriber asks the owner for the address, and stores the answer.
# expect view.refresh/race_freedom: not_proven
topics:
  changes:
    fields: {id: string, account: string}
    identity: id
  edits:
    fields: {id: string, account: string, address: string, version: sequence}
    identity: id
services:
  shop:
    tables:
      accounts:
        key: account
        columns: {address: string, version: int, is_active: bool}
        initial: present
    operations:
      edit:
        subscribe: edits
        steps:
        - update: accounts
          key: input.account
          where: row.version < input.version
          set: {address: input.address, version: input.version}
      get:
        request:
          fields: {account: string}
          identity: account
        steps:
        - {read: accounts, key: input.account, as: seen}
        - return: ok
          values: {address: seen.address}
  view:
    tables:
      copies:
        key: account
        columns: {address: string, version: int, is_listed: bool}
        initial: present
    operations:
      refresh:
        subscribe: changes
        steps:
        - call: shop.get
          bookkeeping: true
          values: {account: input.account}
          as: seen
        - update: copies
          key: input.account
          set: {address: seen.address}
runtime:
  operations:
    shop.edit: {routing: round_robin, delivery: at_least_once}
    shop.get: {routing: round_robin}
    view.refresh: {routing: round_robin, delivery: at_least_once}
