# The first carrier's acceptance is delayed, and the waterfall offers the load to the backup. Both acceptances are then
# handled, and both carriers get a rate confirmation.
# expect tendering.on_accept/idempotency: not_proven
topics:
  offers: {fields: {load: string, rank: [primary, backup]}, identity: [load, rank]}
  acceptances: {fields: {load: string, rank: [primary, backup]}, identity: [load, rank]}
  rate_confirmations: {fields: {load: string, rank: [primary, backup]}, identity: [load, rank]}
externals:
  edi_van: {idempotency: by_key}
  docusign: {idempotency: by_key}
services:
  tendering:
    tables:
      loads: {key: load, columns: {stage: [with_primary, with_backup, covered]}, initial: {stage: with_primary}}
      answers: {key: [load, rank], initial: absent, bookkeeping: true}
    operations:
      escalate:
        poll: {table: loads, where: row.stage == with_primary and expired()}
        steps:
          - transaction:
              - {update: loads, key: input.load, where: row.stage == with_primary, set: {stage: with_backup}, as: moved}
              - {if: moved, then: {publish: offers, outbox: o, values: {load: input.load, rank: backup}}}
      on_accept:
        subscribe: acceptances
        steps:
          - transaction:
              - {insert: answers, key: [input.load, input.rank], on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {update: loads, key: input.load, set: {stage: covered}}
              - {publish: rate_confirmations, outbox: o, values: {load: input.load, rank: input.rank}}
  carrier_link:
    operations:
      send_offer:
        subscribe: offers
        steps: {call: edi_van, key: [input.load, input.rank]}
  documents:
    operations:
      send_rate_con:
        subscribe: rate_confirmations
        steps: {call: docusign, key: [input.load, input.rank]}
runtime:
  operations:
    tendering.escalate: {routing: round_robin}
    tendering.on_accept: {delivery: at_least_once, routing: round_robin}
    carrier_link.send_offer: {delivery: at_least_once, routing: round_robin}
    documents.send_rate_con: {delivery: at_least_once, routing: round_robin}
