# The release has lost its version guard, so an old release that arrives late frees a container that a
# newer message holds, and lowers its version. The other writer of the row keeps its guard.
# expect exit: 3
topics:
  hold_events:
    fields: {event_id: string, container_id: string, version: sequence}
    identity: [event_id]
  release_events:
    fields: {event_id: string, container_id: string, version: sequence}
    identity: [event_id]
services:
  app:
    tables:
      containers:
        key: [container_id]
        columns:
          status: [free, held]
          version: int
        initial: {status: free, version: 0}
      inbox:
        key: [part_0, part_1]
        initial: absent
        bookkeeping: true
    operations:
      hold:
        subscribe: hold_events
        steps:
        - transaction:
          - insert: inbox
            key: [hold, input.event_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: containers
            key: input.container_id
            set: {status: held, version: input.version}
            where: row.version < input.version
      release:
        subscribe: release_events
        steps:
        - transaction:
          - insert: inbox
            key: [release, input.event_id]
            on_conflict: ignore
            as: is_first
          - if: not is_first
            then:
            - {return: ok}
          - update: containers
            key: input.container_id
            set: {status: free, version: input.version}
runtime:
  operations:
    app.hold: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: excluded}
    app.release: {routing: round_robin, delivery: at_least_once, after_failure: requeue, early_inputs: possible}
  topics:
    hold_events: {ordering: none}
    release_events: {ordering: none}
  services:
    app: {lock_wait: bounded, connection_loss: possible}
