# expect exit: 1
# The old release of the subscriber acknowledges the new type without its work.
topics:
  tasks:
    fields: {photo_id: string}
    identity: [message, photo_id]
    messages:
      resize: {}
      resize_v2: {}
externals:
  resizer: {idempotency: by_key, once_per: photo_id}
services:
  uploads:
    operations:
      upload:
        request: {fields: {photo_id: string}, identity: photo_id}
        steps:
          - {publish: tasks, message: resize_v2, values: {photo_id: input.photo_id}}
  gallery:
    operations:
      run_task:
        subscribe: tasks
        steps:
          - if: input.message == resize
            then:
              - {call: resizer, key: input.photo_id}
          - if: input.message == resize_v2
            then:
              - {call: resizer, key: input.photo_id}
runtime:
  operations:
    gallery.run_task: {delivery: at_least_once}
