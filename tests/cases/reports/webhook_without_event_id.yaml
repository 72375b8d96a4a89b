# A sender retries a webhook that carries nothing by which its receiver could detect the repeat.
# expect platform.deliver/idempotency: disproven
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
          - {call: receiver.post, values: {delivery_id: fresh(), text: input.text}, retry: true}
  receiver:
    operations:
      post:
        request: {fields: {delivery_id: string, text: string}, identity: delivery_id}
        steps: {call: feed, key: input.delivery_id, values: {text: input.text}}
runtime:
  operations:
    platform.deliver: {delivery: at_least_once}
