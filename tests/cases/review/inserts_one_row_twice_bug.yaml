# An urgent input hits its own unique violation in every attempt, behind its inbox row.
# expect depot.hold/recoverability: disproven
topics:
  holds: {fields: {id: string, urgent: bool}, identity: id}
services:
  depot:
    tables:
      inbox: {key: id, bookkeeping: true, initial: absent}
      holds: {key: id, initial: absent}
    operations:
      hold:
        subscribe: holds
        steps:
          - transaction:
              - {insert: inbox, key: input.id, on_conflict: ignore, as: is_new}
              - if: is_new
                then:
                  - {insert: holds, key: input.id}
                  - {if: input.urgent, then: {insert: holds, key: input.id}}
runtime: {operations: {depot.hold: {delivery: at_least_once}}}
