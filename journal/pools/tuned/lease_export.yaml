topics:
  jobs: {fields: {job_id: string, tenant_id: string}, identity: job_id}
externals:
  storage: {idempotency: by_key, once_per: step}
  mailer: {idempotency: by_key, once_per: step}
services:
  exports:
    tables:
      tenants: {key: tenant_id, columns: {export_count: int, last_job: {optional: string}}, initial: present}
      jobs: {key: job_id, columns: {status: [running, uploaded, done], file: {optional: string}, token: string}, initial: absent}
    operations:
      run:
        subscribe: jobs
        steps:
          - lock: tenant
            key: input.tenant_id
            lifetime: ttl
            on_busy: {fail: busy}
            steps:
              - let: {token: fresh()}
              - {insert: jobs, key: input.job_id, values: {status: running, token: token}, on_conflict: ignore}
              - {read: jobs, key: input.job_id, as: job}
              - {if: job.status == done, then: {return: ok}}
              - if: job.status == running
                then:
                  - {call: storage, key: job.token, as: upload}
                  - {update: jobs, key: input.job_id, where: row.status == running, set: {status: uploaded, file: upload.id}}
              - {read: jobs, key: input.job_id, as: uploaded_job}
              - {call: mailer, key: input.job_id, values: {file: uploaded_job.file}}
              - transaction:
                  - {update: jobs, key: input.job_id, where: row.status == uploaded, set: {status: done}, as: is_done}
                  - if: is_done
                    then: {update: tenants, key: input.tenant_id, set: {export_count: row.export_count + 1, last_job: input.job_id}}
runtime:
  operations:
    exports.run: {delivery: at_least_once, routing: round_robin}
bounds: {inputs: 4, concurrency: 4, retries: 3, redeliveries: 2}
