# A ninth subscriber or a forwarding service hid a fault

- **Found by:** an independent test of verdicts, by a model, and the metamorphic test of rewritten models. The labels are model-labelled.
- **How it showed:** resends, double routes, crossed decisions and reordered copies were proven on a topic with over 8 subscribing and over 2
  publishing services, even if those did nothing. With a service that only republishes each message, 25 caught obligations were proven.
- **Cause:** guards skipped such a topic to save time. Others looked only at the direct subscribers or publishers of a topic.
- **Fix:** only subscribers that call or publish make a topic busy, and a busy topic is followed to its subscribers and their callees.
  `Relations.relays` lists the forwarding subscribers, and the guards of copies, crossed decisions, compensations and shared arguments pass them.
- **Cost:** on the generated company (seed 4217), planning from nothing takes 35 instead of 30 CPU-seconds, in one run on a loaded machine.
  A service's plan reads 68 other services instead of 54. Six more operations match a pattern, and are unknown.
- **Options that failed:** following the publishes of the subscribers too doubled the planner's time, and made 48 operations unknown.
  Comparing the payments of all subscribers of a busy topic made 97 unknown.
- **Later:** [both limits are gone](no-name-decides-a-verdict.md), and the remaining guards pass relays.
- **Tests:** `tests/bugs/dependencies/resend_variants/button_on_shared_broadcast_bug.yaml`, and the groups `busy_topics` and
  `forwarding_hops` of `tests/bugs/test_rewritten_cases.py`.
