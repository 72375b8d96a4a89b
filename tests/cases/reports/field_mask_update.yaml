# Two updates of different fields each read the resource, and save all of it.
# expect registry.update/race_freedom: disproven
services:
  registry:
    tables:
      apis: {key: name, columns: {title: string, summary: string}}
    operations:
      update:
        request:
          fields: {request_id: string, name: string, field: [title, summary], text: string}
          identity: request_id
        steps:
          - {read: apis, key: input.name, as: api}
          - {if: not exists(api), then: {return: not_found}}
          - if: input.field == title
            then: {update: apis, key: input.name, set: {title: input.text, summary: api.summary}}
            else: {update: apis, key: input.name, set: {title: api.title, summary: input.text}}
runtime:
  operations:
    registry.update: {routing: round_robin}
