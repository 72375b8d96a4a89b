# Correct: mark as read, and log each request.
# expected failure: a faulty design has the same steps
# expect app.open/race_freedom: proven
services:
  app:
    tables:
      messages: {key: message_id, columns: {status: [unread, read]}, initial: present}
      views: {key: request_id, columns: {message_id: string}, initial: absent}
    operations:
      open:
        request: {fields: {request_id: string, message_id: string}, identity: request_id}
        steps:
          - transaction:
              - {update: messages, key: input.message_id, where: row.status == unread, set: {status: read}}
              - {insert: views, key: input.request_id, values: {message_id: input.message_id}, on_conflict: ignore}
