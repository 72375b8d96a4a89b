# A condition copies the flag, and the older decision is stored last.
# expect shop.refresh/race_freedom: not_proven
topics:
  changes:
    fields: {id: string, account: string}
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
        subscribe: changes
        steps:
        - update: accounts
          key: input.account
          set: {is_active: false}
      refresh:
        subscribe: changes
        steps:
        - {read: accounts, key: input.account, as: seen}
        - if: seen.is_active
          then:
          - update: copies
            key: input.account
            set: {is_listed: true}
          else:
          - update: copies
            key: input.account
            set: {is_listed: false}
runtime:
  operations:
    shop.edit: {routing: round_robin, delivery: at_least_once}
    shop.refresh: {routing: round_robin, delivery: at_least_once}
