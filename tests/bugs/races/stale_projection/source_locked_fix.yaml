# The source is locked until the copy commits.
# expect shop.refresh/race_freedom: proven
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
      copies:
        key: account
        columns: {address: string, version: int, is_listed: bool}
        initial: present
    operations:
      edit:
        subscribe: edits
        steps:
        - update: accounts
          key: input.account
          where: row.version < input.version
          set: {address: input.address, version: input.version}
      refresh:
        subscribe: changes
        steps:
        - transaction:
          - {read: accounts, key: input.account, for_update: true, as: seen}
          - update: copies
            key: input.account
            set: {address: seen.address}
runtime:
  operations:
    shop.edit: {routing: round_robin, delivery: at_least_once}
    shop.refresh: {routing: round_robin, delivery: at_least_once}
