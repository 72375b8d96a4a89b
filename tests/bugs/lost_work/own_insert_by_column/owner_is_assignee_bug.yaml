# The project's owner is the reporter, so the second watcher conflicts with the first in every attempt.
# expect tickets.open/recoverability: not_proven
services:
  tickets:
    tables:
      projects:
        key: [project_id]
        columns: {owner: string}
        initial: present
      tickets:
        key: [ticket_id]
        initial: absent
      watchers:
        key: [ticket_id, user_id]
        initial: absent
    operations:
      open:
        request:
          fields: {ticket_id: string, project_id: string, reporter: string}
          identity: [ticket_id]
        steps:
        - {read: projects, key: input.project_id, as: project}
        - transaction:
          - {insert: tickets, key: input.ticket_id, on_conflict: ignore, as: is_new}
          - if: not is_new
            then: {return: ok}
          - insert: watchers
            key: [input.ticket_id, input.reporter]
          - insert: watchers
            key: [input.ticket_id, project.owner]
runtime:
  operations:
    tickets.open: {routing: round_robin}
