# The timer publishes a suspension, which arrives after the payment has reactivated the account.
# expect access.suspend/race_freedom: not_proven
topics:
  paid: {fields: {payment_id: string, account_id: string}, identity: [payment_id]}
  suspensions: {fields: {account_id: string}, identity: [account_id]}
  activations: {fields: {payment_id: string, account_id: string}, identity: [payment_id]}
services:
  dunning:
    tables:
      invoices: {key: [account_id], columns: {status: [open, overdue, paid]}, initial: present}
      inbox: {key: [payment_id], bookkeeping: true, initial: absent}
    operations:
      fire:
        poll: {table: invoices, where: row.status == open and expired()}
        steps:
        - transaction:
          - {update: invoices, key: input.account_id, where: row.status == open, set: {status: overdue}, as: moved}
          - {if: moved, then: [{publish: suspensions, outbox: events, values: {account_id: input.account_id}}]}
      on_paid:
        subscribe: paid
        steps:
        - transaction:
          - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: invoices, key: input.account_id, set: {status: paid}}
          - {publish: activations, outbox: events, values: {payment_id: input.payment_id, account_id: input.account_id}}
  access:
    tables:
      accounts: {key: [account_id], columns: {is_active: bool}, initial: present}
      suspended: {key: [account_id], bookkeeping: true, initial: absent}
      inbox: {key: [payment_id], bookkeeping: true, initial: absent}
    operations:
      suspend:
        subscribe: suspensions
        steps:
        - transaction:
          - {insert: suspended, key: input.account_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: accounts, key: input.account_id, set: {is_active: false}}
      activate:
        subscribe: activations
        steps:
        - transaction:
          - {insert: inbox, key: input.payment_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: accounts, key: input.account_id, set: {is_active: true}}
runtime:
  operations:
    dunning.fire: {routing: round_robin}
    dunning.on_paid: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    access.suspend: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
    access.activate: {routing: round_robin, delivery: at_least_once, early_inputs: possible}
