# The orchestrator of the saga. Its table of six steps is unrolled.
# As corrected, shopping starts only after the approval, and a reply names the step that it answers.
topics:
  saga_replies:
    fields: {reply_id: {namespace: messages}, saga_id: string, step: string, outcome: [success, failure]}
    identity: reply_id
    messages:
      done: {}
      list_created: {shopping_id: string}
procedures:
  enter_step:
    parameters: {next_step: value}
    steps: {update: sagas, key: input.saga_id, set: {step: next_step}}
services:
  cosec:
    tables:
      inbox: {key: message_id, initial: absent, bookkeeping: true}
      sagas:
        key: saga_id
        columns:
          step: [authorize, create_list, confirm, approve, initiate, cancel_list, reject, done]
          order_id: string
          payment_id: string
          shopping_id: {optional: string}
        initial: absent
    operations:
      start:
        subscribe: {topic: order_events, messages: created}
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.event_id
              body:
                - {insert: sagas, key: input.event_id, values: {step: authorize, order_id: input.order_id, payment_id: input.payment_id}, on_conflict: update}
                - {publish: customer_commands, outbox: outbox, values: {command_id: fresh(), saga_id: input.event_id, step: authorize, customer_id: input.customer_id}}
      on_reply:
        subscribe: saga_replies
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.reply_id
              body:
                - {read: sagas, key: input.saga_id, for_update: true, as: saga}
                - {if: not exists(saga), then: {fail: no_saga}}
                - {if: saga.step != input.step, then: {return: ok}}
                - if: input.outcome == success
                  then:
                    - match: saga.step
                      cases:
                        authorize:
                          - {publish: depot_commands, message: create, outbox: outbox, values: {command_id: fresh(), saga_id: input.saga_id, step: create_list, order_id: saga.order_id}}
                          - {use: enter_step, arguments: {next_step: create_list}}
                        create_list:
                          - if: input.message == list_created
                            then:
                              - {publish: payment_commands, outbox: outbox, values: {command_id: fresh(), saga_id: input.saga_id, step: confirm, payment_id: saga.payment_id}}
                              - {update: sagas, key: input.saga_id, set: {step: confirm, shopping_id: input.shopping_id}}
                        confirm:
                          - {publish: order_commands, message: approve, outbox: outbox, values: {command_id: fresh(), saga_id: input.saga_id, step: approve, order_id: saga.order_id}}
                          - {use: enter_step, arguments: {next_step: approve}}
                        approve:
                          - {publish: depot_commands, message: initiate, outbox: outbox, values: {command_id: fresh(), saga_id: input.saga_id, step: initiate, shopping_id: saga.shopping_id}}
                          - {use: enter_step, arguments: {next_step: initiate}}
                        cancel_list:
                          - {publish: order_commands, message: reject, outbox: outbox, values: {command_id: fresh(), saga_id: input.saga_id, step: reject, order_id: saga.order_id}}
                          - {use: enter_step, arguments: {next_step: reject}}
                      else: {use: enter_step, arguments: {next_step: done}}
                  else:
                    - if: saga.step in (authorize, create_list)
                      then:
                        - {publish: order_commands, message: reject, outbox: outbox, values: {command_id: fresh(), saga_id: input.saga_id, step: reject, order_id: saga.order_id}}
                        - {use: enter_step, arguments: {next_step: reject}}
                    - if: saga.step in (confirm, approve)
                      then:
                        - {publish: depot_commands, message: cancel, outbox: outbox, values: {command_id: fresh(), saga_id: input.saga_id, step: cancel_list, shopping_id: saga.shopping_id}}
                        - {use: enter_step, arguments: {next_step: cancel_list}}
runtime:
  operations:
    cosec.start: {delivery: at_least_once, routing: round_robin}
    cosec.on_reply: {delivery: at_least_once, routing: round_robin, early_inputs: excluded}
