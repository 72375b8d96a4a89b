# `conform` missed values that a domain or an outbox refuses

Found by an independent test of `conform`. A domain without a value of the model, and a topic column
without one of its topics, exited 0.

**Cause.** Only the checks of modelled tables were read.

**Fix.** The list of a domain is compared as an enumeration, and one from `ALTER DOMAIN` is
unverified. The topics of an outbox are compared with its column. A foreign key that rejects an
insert stays a known issue, since a model does not say which referenced rows exist.

**Test.** `test_domain_admits_the_values_of_the_model` and
`test_outbox_admits_the_topics_of_the_model`.
