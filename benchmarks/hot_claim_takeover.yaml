# A claim that any attempt may take over once it has expired. Only the current owner can finish it.
# expect customs.lodge/idempotency: proven
# expect customs.lodge/recoverability: proven
# expect customs.lodge/race_freedom: proven
topics:
  declarations:
    fields: {event_id: string, broker_id: string}
    identity: event_id
externals:
  authority: {idempotency: by_key, once_per: step}
services:
  customs:
    tables:
      brokers: {key: broker_id, columns: {lodged_count: int}, initial: present}
      claims:
        key: event_id
        columns: {owner: string, is_done: bool}
        bookkeeping: true
        initial: absent
    operations:
      lodge:
        subscribe: declarations
        steps:
          - let: {token: fresh()}
          - insert: claims
            key: input.event_id
            values: {owner: token, is_done: false}
            on_conflict: update
            where: not row.is_done and expired()
            set: {owner: token}
            as: is_owner
          - if: not is_owner
            then:
              - {read: claims, key: input.event_id, as: claim}
              - {if: claim.is_done, then: {return: ok}}
              - fail: in_progress
          - {call: authority, key: input.event_id}
          - transaction:
              - update: claims
                key: input.event_id
                where: row.owner == token
                set: {is_done: true}
                as: is_finished
              - {if: not is_finished, then: {fail: claim_lost}}
              - {update: brokers, key: input.broker_id, set: {lodged_count: row.lodged_count + 1}}
runtime:
  operations:
    customs.lodge: {delivery: at_least_once, routing: round_robin}
  externals:
    authority: {late_calls: excluded}
  services:
    customs: {connection_loss: excluded, lock_wait: bounded}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
