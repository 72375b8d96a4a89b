# A timeout of the sanctions check releases the payment. Six further flags select notes.
# expect app.screen/recoverability: not_proven
topics:
  payments:
    fields: {payment_id: string, payee: string, is_exempt: bool, has_a: bool, has_b: bool, has_c: bool, has_d: bool, has_e: bool, has_f: bool}
    identity: payment_id
externals:
  sanctions: {idempotency: read_only, outcomes: [clear, hit]}
  bank: {idempotency: by_key, once_per: payment_id}
services:
  app:
    tables:
      notes: {key: [payment_id, kind], initial: absent}
    operations:
      screen:
        subscribe: payments
        steps:
          - {if: input.has_a, then: {insert: notes, key: [input.payment_id, a], on_conflict: ignore}}
          - {if: input.has_b, then: {insert: notes, key: [input.payment_id, b], on_conflict: ignore}}
          - {if: input.has_c, then: {insert: notes, key: [input.payment_id, c], on_conflict: ignore}}
          - {if: input.has_d, then: {insert: notes, key: [input.payment_id, d], on_conflict: ignore}}
          - {if: input.has_e, then: {insert: notes, key: [input.payment_id, e], on_conflict: ignore}}
          - {if: input.has_f, then: {insert: notes, key: [input.payment_id, f], on_conflict: ignore}}
          - {call: sanctions, key: input.payee, on_timeout: [], as: check}
          - {if: check.outcome == hit and not input.is_exempt, then: {return: blocked}}
          - {call: bank, key: input.payment_id}
runtime:
  operations:
    app.screen: {delivery: at_least_once}
