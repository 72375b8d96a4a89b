# Adding an inbox also drops the test of the balance.
# The label is model-labelled.
# expect exit: 3
topics:
  orders: {fields: {id: string}, identity: id}
externals:
  psp: {idempotency: by_key, once_per: step, outcomes: [ok, declined], failed_outcomes: declined}
  sanctions: {idempotency: read_only, outcomes: [clear, hit]}
services:
  s:
    tables:
      accounts: {key: id, columns: {balance: int}, initial: present}
      inbox: {key: id, initial: absent, bookkeeping: true}
    operations:
      o:
        subscribe: orders
        steps:
          - transaction:
              - {insert: inbox, key: input.id, on_conflict: ignore, as: f}
              - {if: not f, then: {return: ok}}
              - {update: accounts, key: input.id, set: {balance: row.balance - 10}}
runtime:
  operations:
    s.o: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
