# A subscription billing engine with a job queue. Jobs are enqueued after the commit.
topics:
  periods_due:
    fields: {subscription_id: string, period: int, amount: {int: {min: 1}}}
    identity: [subscription_id, period]
  top_ups:
    fields: {top_up_id: string, amount: {int: {min: 1}}}
    identity: top_up_id
  collections:
    fields: {invoice_id: string, round: [first, reminder], amount: {int: {min: 1}}}
    identity: [invoice_id, round]
  payment_results:
    fields: {invoice_id: string, round: [first, reminder], status: [succeeded, failed], amount: {int: {min: 1}}}
    identity: [invoice_id, round]
  paid_invoices: {fields: {invoice_id: string}, identity: invoice_id}
  credit_notes:
    fields: {credit_note_id: string, invoice_id: string, amount: {int: {min: 1}}}
    identity: credit_note_id
externals:
  psp: {idempotency: by_key, once_per: invoice_id, outcomes: [ok, declined], failed_outcomes: declined}
  psp_refunds: {idempotency: by_key, once_per: credit_note_id}
  mailer: {idempotency: none, once_per: step}
  merchant_endpoint: {idempotency: by_key, once_per: invoice_id}
flows:
  invoice:
    key: invoice_id
    counters: [charged, marked_paid]
    invariant: row.marked_paid <= row.charged
    final_state: row.marked_paid == row.charged
  money:
    key: invoice_id
    counters: [charged, refunded]
    invariant: row.refunded <= row.charged
    covers: [psp, psp_refunds]
services:
  subscriptions:
    tables:
      subscriptions: {key: subscription_id, columns: {status: [active, terminated], period: int, amount: {int: {min: 1}}}, initial: absent}
    operations:
      create:
        request: {fields: {subscription_id: string, amount: {int: {min: 1}}}, identity: subscription_id}
        steps:
          - {insert: subscriptions, key: input.subscription_id, values: {status: active, period: 0, amount: input.amount}, on_conflict: ignore}
      terminate:
        request: {fields: {subscription_id: string}, identity: subscription_id}
        steps:
          - {update: subscriptions, key: input.subscription_id, set: {status: terminated}, as: is_found}
          - {if: not is_found, then: {return: not_found, rejected: true}}
      renew:
        poll: {table: subscriptions, where: row.status == active and expired(), identity: period}
        steps:
          - {publish: periods_due, values: {subscription_id: input.subscription_id, period: input.period, amount: input.amount}}
          - {update: subscriptions, key: input.subscription_id, where: row.period == input.period, set: {period: row.period + 1}}
  invoices:
    tables:
      invoices: {key: invoice_id, columns: {status: [pending, failed, succeeded], amount: int, refunded: int}, initial: absent,
                 transitions: {status: {pending: [failed, succeeded], failed: [succeeded]}}}
      credit_notes: {key: credit_note_id, initial: absent}
    operations:
      bill_period:
        subscribe: periods_due
        steps:
          - let: {invoice_id: "derive(period, input.subscription_id, input.period)"}
          - {insert: invoices, key: invoice_id, values: {status: pending, amount: input.amount, refunded: 0}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {publish: collections, values: {invoice_id: invoice_id, round: first, amount: input.amount}}}
      bill_top_up:
        subscribe: top_ups
        steps:
          - {insert: invoices, key: input.top_up_id, values: {status: pending, amount: input.amount, refunded: 0}, on_conflict: ignore, as: is_new}
          - {if: is_new, then: {publish: collections, values: {invoice_id: input.top_up_id, round: first, amount: input.amount}}}
      record_payment:
        subscribe: payment_results
        steps:
          - {read: invoices, key: input.invoice_id, as: invoice}
          - {if: invoice.status == succeeded, then: {return: ok}}
          - update: invoices
            key: input.invoice_id
            set: {status: input.status}
            counts: {invoice.marked_paid: {key: input.invoice_id, when: input.status == succeeded}}
          - {if: input.status == succeeded, then: {publish: paid_invoices, values: {invoice_id: input.invoice_id}}}
      create_credit_note:
        request: {fields: {credit_note_id: string, invoice_id: string, amount: {int: {min: 1}}}, identity: credit_note_id}
        steps:
          - transaction:
              - {read: credit_notes, key: input.credit_note_id, as: note}
              - {if: exists(note), then: {return: ok}}
              - {read: invoices, key: input.invoice_id, as: invoice}
              - {if: invoice.status != succeeded, then: {return: not_paid, rejected: true}}
              - {if: invoice.refunded + input.amount > invoice.amount, then: {return: too_high, rejected: true}}
              - {insert: credit_notes, key: input.credit_note_id}
              - {update: invoices, key: input.invoice_id, set: {refunded: row.refunded + input.amount}}
          - {publish: credit_notes, values: {credit_note_id: input.credit_note_id, invoice_id: input.invoice_id, amount: input.amount}}
  payments:
    tables:
      attempts: {key: invoice_id, columns: {count: int}, initial: {count: 0}, bookkeeping: true}
    operations:
      collect:
        subscribe: collections
        steps:
          - {update: attempts, key: input.invoice_id, set: {count: row.count + 1}}
          - {read: attempts, key: input.invoice_id, as: attempts}
          - call: psp
            key: [input.invoice_id, attempts.count]
            values: {amount: input.amount}
            as: payment
            counts: {invoice.charged: input.invoice_id, money.charged: {key: input.invoice_id, amount: input.amount}}
          - if: payment.outcome == ok
            then: {publish: payment_results, values: {invoice_id: input.invoice_id, round: input.round, status: succeeded, amount: input.amount}}
            else: {publish: payment_results, values: {invoice_id: input.invoice_id, round: input.round, status: failed, amount: input.amount}}
      refund:
        subscribe: credit_notes
        steps:
          - {call: psp_refunds, key: input.credit_note_id, values: {amount: input.amount}, counts: {money.refunded: {key: input.invoice_id, amount: input.amount}}}
  dunning:
    tables:
      cases: {key: invoice_id, columns: {status: [open, reminded], amount: {int: {min: 1}}}, initial: absent}
    operations:
      open_case:
        subscribe: payment_results
        steps:
          - if: input.status == failed and input.round == first
            then: {insert: cases, key: input.invoice_id, values: {status: open, amount: input.amount}, on_conflict: ignore}
      remind:
        poll: {table: cases, where: row.status == open and expired()}
        steps:
          - {call: mailer}
          - {publish: collections, values: {invoice_id: input.invoice_id, round: reminder, amount: input.amount}}
          - {update: cases, key: input.invoice_id, set: {status: reminded}}
  wallets:
    tables:
      wallets: {key: wallet_id, columns: {balance: int}, initial: present}
      top_ups: {key: top_up_id, columns: {wallet_id: string, amount: int, status: [pending, settled]}, initial: absent}
    operations:
      top_up:
        request: {fields: {top_up_id: string, wallet_id: string, amount: {int: {min: 1}}}, identity: top_up_id}
        steps:
          - {insert: top_ups, key: input.top_up_id, values: {wallet_id: input.wallet_id, amount: input.amount, status: pending}, on_conflict: ignore}
          - {publish: top_ups, values: {top_up_id: input.top_up_id, amount: input.amount}}
      settle:
        subscribe: paid_invoices
        steps:
          - {read: top_ups, key: input.invoice_id, as: top_up}
          - {if: not exists(top_up) or top_up.status == settled, then: {return: ok}}
          - transaction:
              - {update: top_ups, key: input.invoice_id, set: {status: settled}}
              - {update: wallets, key: top_up.wallet_id, set: {balance: row.balance + top_up.amount}}
  webhooks:
    operations:
      send_paid:
        subscribe: paid_invoices
        steps:
          - {call: merchant_endpoint, key: fresh()}
runtime:
  operations:
    subscriptions.create: {routing: round_robin}
    subscriptions.terminate: {routing: round_robin}
    subscriptions.renew: {routing: round_robin}
    invoices.bill_period: &job {delivery: at_least_once, routing: round_robin}
    invoices.bill_top_up: *job
    invoices.record_payment: *job
    invoices.create_credit_note: {routing: round_robin}
    payments.collect: *job
    payments.refund: *job
    dunning.open_case: *job
    dunning.remind: {routing: round_robin}
    wallets.top_up: {routing: round_robin}
    wallets.settle: *job
    webhooks.send_paid: *job
