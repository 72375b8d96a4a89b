# A ticket is copied to the archive service, and the reply deletes it, although it was edited in between.
# expect tickets.archive/race_freedom: not_proven
topics:
  copies: {fields: {archive_id: string, ticket_id: string, text: string}, identity: [archive_id]}
  stored: {fields: {archive_id: string, ticket_id: string, text: string}, identity: [archive_id]}
services:
  tickets:
    tables:
      tickets: {key: [ticket_id], columns: {text: string}, initial: any}
      inbox: {key: [request_id], bookkeeping: true, initial: absent}
      archives: {key: [archive_id], bookkeeping: true, initial: absent}
      purges: {key: [archive_id], bookkeeping: true, initial: absent}
    operations:
      edit:
        request: {fields: {request_id: string, ticket_id: string, text: string}, identity: [request_id]}
        steps:
        - transaction:
          - {insert: inbox, key: input.request_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {update: tickets, key: input.ticket_id, set: {text: input.text}}
      archive:
        request: {fields: {archive_id: string, ticket_id: string}, identity: [archive_id]}
        steps:
        - transaction:
          - {insert: archives, key: input.archive_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {read: tickets, key: input.ticket_id, as: ticket, for_update: true}
          - if: exists(ticket)
            then:
            - {publish: copies, outbox: events, values: {archive_id: input.archive_id, ticket_id: input.ticket_id, text: ticket.text}}
      purge:
        subscribe: stored
        steps:
        - transaction:
          - {insert: purges, key: input.archive_id, on_conflict: ignore, as: is_new}
          - {if: not is_new, then: [{return: ok}]}
          - {delete: tickets, key: input.ticket_id}
  archive:
    tables:
      copies: {key: [archive_id], columns: {text: string}, initial: absent}
    operations:
      store:
        subscribe: copies
        steps:
        - {insert: copies, key: input.archive_id, values: {text: input.text}, on_conflict: ignore}
        - {publish: stored, values: {archive_id: input.archive_id, ticket_id: input.ticket_id, text: input.text}}
runtime:
  operations:
    tickets.edit: {routing: round_robin}
    tickets.archive: {routing: round_robin}
    tickets.purge: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
    archive.store: {routing: round_robin, delivery: at_least_once, early_inputs: excluded}
