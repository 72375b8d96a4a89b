# The deferred copy has the identifier of the original message, so the broker drops it as a duplicate.
# source: https://github.com/Particular/NServiceBus.AzureServiceBus/issues/201
# expect endpoint.defer_retry/recoverability: disproven
topics:
  failed_messages: {fields: {message_id: {namespace: transport}}, identity: message_id}
externals:
  queue:
    description: A queue with duplicate detection on the transport's message identifier.
    idempotency: by_key
services:
  endpoint:
    operations:
      send:
        request: {fields: {message_id: {namespace: transport}}, identity: message_id}
        steps:
          - {call: queue, key: input.message_id, values: {message_id: input.message_id}, required: true}
        requires: {idempotency: false}
      defer_retry:
        subscribe: failed_messages
        steps:
          - {call: queue, key: input.message_id, values: {message_id: input.message_id}, required: true}
        requires: {idempotency: false}
runtime:
  operations:
    endpoint.send: {delivery: at_least_once, routing: round_robin}
    endpoint.defer_retry: {delivery: at_least_once, routing: round_robin}
