# Correct variant (model-labelled) of v05: ledger keyed by account and version behind a version guard
# expect app.h/recoverability: proven
topics:
  t:
    fields:
      account_id: string
      version: sequence
      amount:
        int: {min: 1}
    identity: [account_id, version]
services:
  app:
    tables:
      counters:
        key: [account_id]
        columns: {last: int}
        initial: present
      entries:
        key: [account_id, version]
        columns: {amount: int}
        initial: absent
    operations:
      h:
        subscribe: t
        steps:
        - transaction:
          - update: counters
            where: row.last < input.version
            set: {last: input.version}
            bookkeeping: true
            as: n
            key: [input.account_id]
          - insert: entries
            values: {amount: input.amount}
            on_conflict: ignore
            key: [input.account_id, input.version]
runtime:
  operations:
    app.h: {routing: round_robin, delivery: at_least_once}
