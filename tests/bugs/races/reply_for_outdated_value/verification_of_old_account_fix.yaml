# The reply names the account that was verified.
# expect carriers.set_account/race_freedom: proven
# expect carriers.approve/race_freedom: proven
topics:
  checks:
    fields: {request_id: string, carrier_id: string, iban: string}
    identity: [request_id]
  passed:
    fields: {request_id: string, carrier_id: string, iban: string}
    identity: [request_id]
externals:
  registry:
    idempotency: by_key
    outcomes: [ok, declined]
    failed_outcomes: [declined]
services:
  carriers:
    tables:
      carriers:
        key: [carrier_id]
        columns: {iban: string, is_verified: bool}
        initial: present
      replies:
        key: [request_id]
        initial: absent
        bookkeeping: true
      inbox: {key: message_key, bookkeeping: true, initial: absent}
    operations:
      set_account:
        request:
          fields: {request_id: string, carrier_id: string, iban: string}
          identity: [request_id]
        steps:
        - transaction:
          - insert: inbox
            key: [input.request_id]
            on_conflict: ignore
            as: is_new
          - if: not is_new
            then: {return: ok}
          - update: carriers
            key: input.carrier_id
            set: {iban: input.iban, is_verified: false}
          - publish: checks
            outbox: events
            values: {request_id: input.request_id, carrier_id: input.carrier_id, iban: input.iban}
      approve:
        subscribe: passed
        steps:
        - transaction:
          - {insert: replies, key: input.request_id, on_conflict: ignore, as: is_new}
          - if: is_new
            then:
              update: carriers
              key: input.carrier_id
              where: row.iban == input.iban
              set: {is_verified: true}
  compliance:
    operations:
      verify:
        subscribe: checks
        steps:
        - call: registry
          key: input.request_id
          values: {iban: input.iban}
          as: answer
        - if: answer.outcome == ok
          then:
            publish: passed
            values: {request_id: input.request_id, carrier_id: input.carrier_id, iban: input.iban}
runtime:
  operations:
    carriers.set_account: {routing: round_robin}
    carriers.approve: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    compliance.verify: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
