# Two pollers sent one provider key for different work

- **Found by** a [rewrite of the faulty test models](handed-on-work.md) into tables of jobs.
- **Symptom.** One poller charges under an order's identifier, and another refunds under that of a refund. If the two are equal, the refund is lost. That was wholly proven, although two subscribers with those calls are unknown.
- **Cause.** The two pollers are peers, so no lint compared their keys. But the slice of one lacks the operation that inserts the rows of the other, whose table is `initial: absent`. So the other never ran.
- **Fix.** The lint `job-key` compares the keys of pollers of different tables, if their `values` have different literals. A search with the other's inserter would add a peer to each such slice, and was not built.
- **Limit.** Two such calls without different literals are not compared.
- **Cost.** None of 1,013 wholly proven test models.
- **Test.** `tests/bugs/lost_work/jobs_share_provider_key`.
