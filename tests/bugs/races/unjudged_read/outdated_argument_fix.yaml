# The mark requires the account that was screened.
# expect compliance.screen/race_freedom: proven
externals:
  screening: {idempotency: read_only, outcomes: [clear, hit]}
services:
  compliance:
    tables:
      payees: {key: payee_id, columns: {iban: string, is_screened: bool}, initial: present}
      alerts: {key: request_id, initial: absent}
    operations:
      screen:
        request: {fields: {request_id: string, payee_id: string}, identity: request_id}
        steps:
          - {read: payees, key: input.payee_id, as: payee}
          - {call: screening, values: {iban: payee.iban}, as: answer}
          - {if: answer.outcome == hit, then: [{insert: alerts, key: input.request_id, on_conflict: ignore}, {return: ok}]}
          - {update: payees, key: input.payee_id, bookkeeping: true, where: row.iban == payee.iban, set: {is_screened: true}}
      change:
        request: {fields: {request_id: string, payee_id: string, iban: string}, identity: request_id}
        steps: {update: payees, key: input.payee_id, set: {iban: input.iban, is_screened: false}}
