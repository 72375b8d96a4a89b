# Shopping lists, without their items and stops.
topics:
  depot_commands:
    fields: {command_id: {namespace: messages}, saga_id: string, step: string}
    identity: command_id
    messages:
      create: {order_id: string}
      initiate: {shopping_id: {optional: string}}
      cancel: {shopping_id: {optional: string}}
  shopping_events:
    fields: {event_id: {namespace: messages}, order_id: string}
    identity: event_id
services:
  depot:
    tables:
      inbox: {key: message_id, initial: absent, bookkeeping: true}
      lists:
        key: shopping_id
        columns: {order_id: string, status: [pending, available, assigned, completed, canceled]}
        initial: absent
    operations:
      on_command:
        subscribe: depot_commands
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.command_id
              body:
                - if: input.message == create
                  then:
                    - let: {new_id: fresh()}
                    - {insert: lists, key: new_id, values: {order_id: input.order_id, status: pending}}
                    - {publish: saga_replies, message: list_created, outbox: outbox, values: {reply_id: fresh(), saga_id: input.saga_id, step: input.step, outcome: success, shopping_id: new_id}}
                    - return: ok
                - {read: lists, key: input.shopping_id, for_update: true, as: list}
                - if: input.message == initiate and list.status == pending
                  then:
                    - {update: lists, key: input.shopping_id, where: row.status == pending, set: {status: available}}
                    - {use: reply, arguments: {result: success}}
                    - return: ok
                - if: input.message == cancel and list.status == pending
                  then:
                    - {update: lists, key: input.shopping_id, where: row.status == pending, set: {status: canceled}}
                    - {use: reply, arguments: {result: success}}
                    - return: ok
                - {use: reply, arguments: {result: failure}}
      assign:
        request: {fields: {shopping_id: string}, identity: shopping_id}
        steps:
          - transaction:
              - {read: lists, key: input.shopping_id, for_update: true, as: list}
              - {if: list.status != available, then: {return: not_available}}
              - {update: lists, key: input.shopping_id, set: {status: assigned}}
      complete:
        request: {fields: {shopping_id: string}, identity: shopping_id}
        steps:
          - transaction:
              - {read: lists, key: input.shopping_id, for_update: true, as: list}
              - {if: list.status != assigned, then: {return: not_assigned}}
              - {update: lists, key: input.shopping_id, set: {status: completed}}
              - {publish: shopping_events, outbox: outbox, values: {event_id: fresh(), order_id: list.order_id}}
runtime:
  operations:
    depot.on_command: {delivery: at_least_once, routing: round_robin}
    depot.assign: {routing: round_robin}
    depot.complete: {routing: round_robin}
