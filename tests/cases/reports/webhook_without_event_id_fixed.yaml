# The webhook carries the event's identifier.
# expect platform.deliver/idempotency: proven
# expect platform.deliver/race_freedom: proven
# expect platform.deliver/recoverability: proven
# expect receiver.post/idempotency: proven
# expect receiver.post/race_freedom: proven
# expect receiver.post/recoverability: proven
topics:
  events: {fields: {event_id: string, text: string}, identity: event_id}
externals:
  feed: {idempotency: by_key}
services:
  platform:
    operations:
      deliver:
        subscribe: events
        steps:
          - {call: receiver.post, values: {delivery_id: input.event_id, text: input.text}, retry: true}
  receiver:
    operations:
      post:
        request: {fields: {delivery_id: string, text: string}, identity: delivery_id}
        steps: {call: feed, key: input.delivery_id, values: {text: input.text}}
runtime:
  operations:
    platform.deliver: {delivery: at_least_once}
