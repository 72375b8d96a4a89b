# The second insert of an urgent input ignores the conflict.
# expect depot.hold/recoverability: proven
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
                  - {if: input.urgent, then: {insert: holds, key: input.id, on_conflict: ignore}}
runtime: {operations: {depot.hold: {delivery: at_least_once}}}
