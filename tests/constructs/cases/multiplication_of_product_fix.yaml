# expect s.a/recoverability: proven
# The two factors multiply to 10^8.
services:
  s:
    tables:
      inbox: {key: id, bookkeeping: true}
      accounts: {key: k, columns: {micros: int}, initial: present}
    operations:
      a:
        request: {fields: {id: string, k: string, n: int}, identity: id}
        steps:
          - let: {cents: 100 * input.n}
          - transaction:
            - {insert: inbox, key: input.id, on_conflict: ignore, as: is_new}
            - {if: is_new, then: {update: accounts, key: input.k, set: {micros: row.micros + 1000000 * cents}}}
