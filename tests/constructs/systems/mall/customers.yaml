topics:
  customer_commands:
    fields: {command_id: {namespace: messages}, saga_id: string, step: string, customer_id: string}
    identity: command_id
services:
  customers:
    tables:
      inbox: {key: message_id, initial: absent, bookkeeping: true}
      customers: {key: customer_id, columns: {is_enabled: bool}}
    operations:
      authorize:
        subscribe: customer_commands
        steps:
          - use: run_once
            arguments:
              inbox: inbox
              message_id: input.command_id
              body:
                - {read: customers, key: input.customer_id, as: customer}
                - if: customer.is_enabled == true
                  then: {use: reply, arguments: {result: success}}
                  else: {use: reply, arguments: {result: failure}}
runtime:
  operations:
    customers.authorize: {delivery: at_least_once, routing: round_robin}
