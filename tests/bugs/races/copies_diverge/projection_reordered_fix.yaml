# Correct counterpart of: A projection stores snapshots in the order of arrival.
# expect view.project/race_freedom: proven
topics:
  changed:
    fields: {event_id: string, account_id: string, balance: int, version: int}
    identity: [event_id]
services:
  app:
    tables:
      accounts:
        key: [account_id]
        columns: {balance: int, version: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      deposit:
        request:
          fields:
            request_id: string
            account_id: string
            amount:
              int: {min: 1}
          identity: [request_id]
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: accounts
            key: input.account_id
            set: {balance: row.balance + input.amount, version: row.version + 1}
          - {read: accounts, key: input.account_id, as: a}
          - publish: changed
            outbox: events
            values: {event_id: input.request_id, account_id: input.account_id, balance: a.balance, version: a.version}
  view:
    tables:
      balances:
        key: [account_id]
        columns: {balance: int, version: int}
        initial: present
      inbox:
        key: [part_0]
        initial: absent
        bookkeeping: true
    operations:
      project:
        subscribe: changed
        steps:
        - transaction:
          - {insert: inbox, key: input.event_id, on_conflict: ignore, as: is_first}
          - if: not is_first
            then:
            - {return: ok}
          - update: balances
            key: input.account_id
            set: {balance: input.balance, version: input.version}
            where: row.version < input.version
runtime:
  operations:
    app.deposit: {routing: round_robin, delivery: at_least_once}
    view.project: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
  topics:
    changed: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
    view: {lock_wait: bounded, connection_loss: possible}
