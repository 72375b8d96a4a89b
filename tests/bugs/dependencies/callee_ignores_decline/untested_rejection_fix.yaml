# The caller tests every rejection.
# expect api.create/recoverability: proven
externals: {cloud: {idempotency: by_key, once_per: vm_id}}
services:
  api:
    operations:
      create:
        request: {fields: {vm_id: string, tenant: string}, identity: vm_id}
        steps:
          - {call: quota.take, values: {vm_id: input.vm_id, tenant: input.tenant}, as: grant}
          - {if: grant.outcome != ok, then: {return: refused, rejected: true}}
          - {call: cloud, key: input.vm_id}
  quota:
    tables:
      tenants: {key: tenant, columns: {free: int, is_suspended: bool}, initial: present}
      grants: {key: vm_id, initial: absent}
    operations:
      take:
        request: {fields: {vm_id: string, tenant: string}, identity: vm_id}
        steps:
          - transaction:
              - {insert: grants, key: input.vm_id, on_conflict: ignore, as: is_new}
              - {if: not is_new, then: {return: ok}}
              - {read: tenants, key: input.tenant, as: tenant}
              - {if: tenant.is_suspended, then: {return: suspended, rollback: true, rejected: true}}
              - {update: tenants, key: input.tenant, where: row.free > 0, set: {free: row.free - 1}, as: is_granted}
              - {if: not is_granted, then: {return: exhausted, rollback: true, rejected: true}}
