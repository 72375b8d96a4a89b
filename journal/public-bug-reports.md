# Twenty public bug reports

The aim was that 18 of 20 reports get the bug disproven and the fix proven, and that no faulty design is
proven throughout. **It is missed:** 17 do, and one faulty design is still proven.

## Method

The author wrote none of the checker. Ten searches of a copy of GitHub's issues asked for duplicate charges,
lost messages, events out of order, races, repeated jobs, regenerated keys, lost events, late webhooks,
schedulers and limits. A result qualified if its excerpt gave the design and the cause of a bug in a service.
The sample is the first such result of each search, then the second, and so on up to 20.

Each model has the steps that the report describes, the facts that it implies, and the default requirements.
The expected verdicts were written before the first run, and are model-labelled. Where the report's own fix
is incomplete, a second repair is ours.

Three things make this easier than real use:

- The author had read the bug before writing the model, and also the semantics.
- Only excerpts of the threads were available, and no code. Details such as the transaction around the inbox
  (1), the sequence and its isolation level (4), and the fixes of 9 and 17 are inferred.
- Two models opt out of a requirement that the design does not attempt: idempotency (4) and recoverability (13).

## Results

"Rightly" means that the counterexample is a real execution of the design as modelled.

| # | Report | Model in `tests/cases/reports` | Bug | The report's fix | Our repair |
|---|---|---|---|---|---|
| 1 | [A retried webhook is recorded twice](https://github.com/scalekit-inc/org-brain-workshop/issues/10) | `webhook_charge_record` | disproven | proven | |
| 2 | [Automatic acknowledgement](https://github.com/KBVE/kbve/pull/8672) | `automatic_acknowledgement` | disproven | proven | |
| 3 | [Events are applied again after a restart](https://github.com/MystenLabs/walrus/issues/888) | `replayed_status_events` | disproven | proven | |
| 4 | [A read and a write race](https://github.com/IBM-Cloud/jpetstore-kubernetes/pull/29) | `next_identifier` | disproven | rightly disproven: a transaction blocks no read | proven |
| 5 | [Two workers run one job](https://github.com/herbie-fp/herbie/pull/998) | `same_job_in_progress` | disproven | proven, modelled as a keyed call | |
| 6 | [A refund's retry has a new key](https://github.com/medusajs/medusa/issues/16681) | `refund_key_of_deleted_row` | disproven | [rightly disproven](https://github.com/medusajs/medusa/pull/16682): a crash still loses the key | proven |
| 7 | [Commit, then publish](https://github.com/eclipse-dirigible/dirigible/issues/6816) | `commit_then_publish` | disproven; **the first run found only the duplicate**, and not the lost event | [recoverability is proven](https://github.com/eclipse-dirigible/dirigible/pull/6854); a lost reply rightly still duplicates | |
| 8 | [A late webhook is forwarded](https://github.com/paypal/mirakl-hyperwallet-connector/issues/35) | `forwarded_status` | disproven | rightly disproven: it skips a retry, as [a later report](https://github.com/paypal/mirakl-hyperwallet-connector/issues/142) found | **false alarm** |
| 9 | [Two schedulers send one email](https://github.com/odysseus-dev/odysseus/issues/5109) | `scheduled_email` | disproven | idempotency is proven; a crash after the claim rightly loses the email | |
| 10 | [A rate limit drops a coupon](https://github.com/398ja/imani-wallet/issues/39) | `rate_limited_redemption` | disproven | proven | |
| 11 | [A second charge after a failed order](https://github.com/Automattic/woocommerce-payments/issues/5188) | `payment_failed_after_timeout` | disproven | rightly disproven: the webhook can be late | **false alarm** |
| 12 | [A query sees a block without its seal](https://github.com/FuelLabs/fuel-core/issues/791) | none | **proven** | proven | |
| 13 | [A resent call starts two executions](https://github.com/PrefectHQ/prefect/pull/21998) | `resent_job_submission` | disproven | proven, with `late_calls: excluded` | |
| 14 | [A generated idempotency key](https://github.com/circlefin/payments-sample-app/pull/35) | `generated_refund_key` | disproven | proven | |
| 15 | [Save, then publish](https://github.com/looplab/eventhorizon/pull/268) | `save_then_publish` | disproven | The first proposal publishes before the commit: **proven in the first run**, now disproven. The outbox is proven. | |
| 16 | [A late subscription status](https://github.com/laravel/cashier-stripe/issues/1201) | `late_subscription_status` | disproven | [proven](https://github.com/laravel/cashier-stripe/issues/1760) | |
| 17 | [One coupon in several orders](https://github.com/macrozheng/mall/issues/1003) | `coupon_in_two_orders` | disproven | proven | |
| 18 | [A webhook without an identifier](https://github.com/aashutoshkumarbhardwaj/CreatorOs/issues/709) | `webhook_without_event_id` | disproven | proven | |
| 19 | [Concurrent updates of one resource](https://github.com/apigee/registry/issues/382) | `field_mask_update` | disproven | race freedom is proven; a late retry rightly overwrites a newer value | |
| 20 | [A payout after its refund](https://github.com/elizaOS/eliza/issues/11022) | `payout_after_refund` | disproven | [rightly disproven](https://github.com/elizaOS/eliza/pull/11035): a rate-limited retry refunds a transfer that was made | proven |

| Of 20 reports | First run (34d13c1) | Final (954aa73) |
|---|---|---|
| The bug is disproven | 19 | 19 |
| and the report's own fix is proven in every requirement | 11 | 11 |
| and some repair is proven in the bug's requirement, without a false alarm | 16 | 17 |
| the same, with an opt-out (8) or a `bookkeeping` mark (11) | not run | 19 |
| Faulty designs that are proven throughout | 2 | 1 |
| Checks that take over 5 s | 1 (15 s) | 1 (12 s) |

The times are of the proposed fix of 6, on a busy machine. Every other model takes under 3 s.

## The failures

| Report | Cause | State |
|---|---|---|
| 15 | An attempt's partial work was invisible if its retry took another path, since the total then contained a complete one. The same held for a charge before a crash, when another order takes the last slot. | Fixed: such work is *orphaned*. |
| 7 | Each attempt has a new key, so the retry's row and event completed the total, although the first row had no event. | Fixed: it is a finding of `mixed-values`. |
| 8 | The repair sends the current state under a row lock. Its retry may send a newer state, which counts as a second piece of work. Fetching a provider's current state and storing it has the same false alarm. | Open. The model must opt out of idempotency. |
| 11 | A request and a webhook both set `paid`. If the webhook is first, the request's write changes nothing, and counts as lost. | Open. The write needs `bookkeeping`. |
| 12 | The bug is an attempt that fails once, and whose retry succeeds. No requirement forbids that. | Outside the language. |

In 5 of the 20 reports (4, 6, 8, 11 and 20) the checker disproves the fix that was proposed or merged. One of those
is confirmed by a later report. The others rest on our model of an excerpt.
