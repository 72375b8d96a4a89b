# Bug: a valid component stayed pending, and a used key ignored the revision

- **Found by** an independent test of the service.
- **How it showed.** Under a policy, a pending component that another publication had made valid never entered the head if its check took over 4 s. A publication with a used key and another `revision` got 200, so an older commit could then replace the head.
- **Cause.** The timeout of the release was suppressed, and nothing continued. The digest of a request omitted `revision` and `allow_older`.
- **Fix.** The server repeats the release in the background, for up to ten minutes. The digest has both members.
- **Cost.** A publication with a revision that is retried across the upgrade gets 422, although it was saved.
- **Tests.** The last of tests/service/test_views_agree.py, and `test_used_key_with_another_revision_is_refused`.
