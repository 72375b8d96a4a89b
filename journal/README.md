# Design journal

Each entry records one decision or one bug: the problem, the options with their numbers, and what failed.
Entries describe the code at their time, so their paths and figures can be out of date. [The manual](../README.md) describes the present.

To learn the design, read [the architecture](../docs/architecture.md), and then the first entries of a topic. A script, patch or directory
beside an entry holds its experiment or its losing design.

## Semantics and properties

- [The may and the must semantics](may-and-must.md)
- [The state of an execution](semantics-state.md)
- [Totals against a baseline](totals-and-the-baseline.md)
- [The definition of race freedom](race-freedom.md)
- [Inputs of pollers and continuations](continuations.md)
- [Steps that hold the values of different attempts](mixed-values.md)
- [Rows that earlier inputs produce](setup-inputs.md)
- [Enumerating scenarios](scenario-enumeration.md)
- [The targets of lost work](targets-of-lost-work.md)
- [A possible finding that no longer needs an absent fact](findings-that-need-an-absent-fact.md)
- [Comparing the interpreter with real databases](real-databases.md)
- [Presets that contradicted their brokers](broker-presets.md)
- [Members of a result that two calls share](shared-results.md)
- [A key that is computed from a field does not hold it](keys-that-merge-inputs.md)
- [A decline or a duplicate that is lost on its way to another service](failures-across-calls.md)
- [A recorded result that only a crash has caused](recorded-repeats.md)
- [Keys that are read from a mapping table](looked-up-keys.md)
- [Work that no execution reaches, and two other wrong passes of the gate](unreachable-work.md)
- [The outcome that a duplicate hides](hidden-outcome-of-a-duplicate.md)
- [No unrelated step may turn a faulty design into a proof](unrelated-steps.md)
- [Checking a construct also as it would be written out](written-forms.md)
- [A subscriber that only forwards its message hid most lints](forwarded-callees.md)
- [A filter, a hand-written outbox or a tenant hid faults](common-designs.md)
- [A count that faults reach got too few roots](bug-setup-that-needs-faults.md)
- [A send that two jobs share hid a resend](bug-shared-send-hides-resend.md)
- [What the further forms of a model cost](cost-of-the-forms.md)
- [The cost of listing the facts that a proof needs](cost-of-dependent-facts.md)
- [The growth of the lints](growth-of-the-lints.md)
- [Flows are searched with pools first](pooled-flows.md)
- [Pools of attempts](pools.md)
- [Why 771f902 proved more of a company than 200e1448](proofs-lost-since-771f902.md)
- [The cost of a saga of pollers](sagas-of-pollers.md)
- [Where the workers' time went on wide handlers](strategies-of-wide-handlers.md)
- [An optional field that nothing uses](unused-optional-fields.md)
- [The cost of resuming a check](cost-of-resumptions.md)
- [Where the time goes in independently written companies](independent-companies.md)
- [Edits that change nothing](edits-that-change-nothing.md)
- [Work that is handed on is linted as its subscriber's](handed-on-work.md)
- [When may a proof assume that keys, rows and histories are kept?](kept-keys-and-histories.md)

## The language

- [Loading a model](model-loading.md)
- [Growing the language without changing a hash or the core](model-hash-and-desugaring.md)
- [Ten constructs, each as a lowering](constructs.md)
- [Exact lowerings that gave wrong proofs](constructs-hide-patterns.md)
- [Derived identifiers](derived-identifiers.md)
- [Tying a model to its code: `import` and `conform`](conformance.md)

## Intent and flows

- [Declared intent: `once_per` and flows](declared-intent.md)
- [The search of several services](composed-search.md)
- [Callees, cuts and the size of a composed search](callees-and-cuts.md)
- [Steps that a cut must keep although they change nothing observed](steps-that-a-cut-must-keep.md)
- [The rule `one-key` adds the retry windows of senders](summed-retry-windows.md)
- [Flows settle hazards](flows-settle-hazards.md)
- [Questions that `once_per` cannot ask](questions-about-operations.md)
- [A counterexample of a flow is drawn by service](diagrams-of-flows.md)
- [Proofs of flows that no search could have broken](vacuous-proofs-of-flows.md)
- [The loader solved all derived values for each edit](layouts-of-an-edit.md)
- [A form costs what it changes](shared-forms.md)

## Rules and the choice of an engine

- [Choosing the layer, and finding every finding](layers.md)
- [Proofs by rule](rules.md)
- [Rules for handlers with many paths](rules-by-induction.md)
- [Joined paths in place of the rules by induction](joined-paths.md)
- [A counterexample does not wait for further findings](counterexample-before-further-findings.md)
- [The CPU time of checks](equal-scenarios.md)
- [The time of the checks of faulty wide handlers](time-of-faulty-wide-handlers.md)

## The kernel and the solver

- [States and transitions in the kernel](kernel-transitions.md)
- [How the kernel is compiled](kernel-build.md)
- [Continuations and prefix reads in the kernel](kernel-features.md)
- [Symbolic values instead of samples](symbolic-values.md)
- [Reductions](reductions.md)
- [Relaxed and fused searches](relaxation.md)
- [Atomic starts, checked by a witness](atomic-starts.md)
- [Why narrow handlers with a continuation reached the limit](sums-and-commuting-subscribers.md)
- [A solver for wide handlers](solver.md)
- [MiniSat with lazy lemmas in place of Z3](lazy-solver.md)

## Planning and the cache

- [Planning, the cache and the dependency fixpoint](planning-and-cache.md)
- [Dependencies between operations](dependencies.md)
- [Wrong proofs between operations](premises-between-operations.md)
- [Reduced slices, and planning in proportion to the edit](reduced-slices.md)
- [A fixpoint in proportion to the edit](incremental-fixpoint.md)
- [The planner repeats queries, not services](planner-queries.md)
- [A run is an overlay of a pinned base](planner-overlays.md)
- [Collisions by a value-flow fixpoint](value-flow.md)
- [What an edit makes the planner repeat](cost-of-an-edit.md)
- [A cold plan overlaps its checks, and runs its lints in forks](cold-plan-in-forks.md)
- [A report is derived from an earlier one](report-from-a-parent.md)
- [Blockers are stored once, and excerpts omit unchanged steps](blockers-stored-once.md)
- [`check` leaves a resident process](resident-check.md)

## Lints

- [No name and no threshold decides a proof](no-name-decides-a-verdict.md)
- [Names and cut-offs in the checks of one service](names-and-cut-offs-within-a-service.md)
- [Lints on a company that forwards its identifiers](bounded-lints.md)
- [Retiring the lints](retiring-lints.md)
- [A rewrite that kept a fault turned it into a proof](rewrites-of-faulty-models.md)
- [What the fixes of wrong proofs cost](cost-of-the-fixes.md)
- [Another spelling of a statement hid faults](folded-statements.md)
- [Cuts that most edits repeat](repeated-cuts.md)
- [`conform` reads against allowlists](conform-allowlists.md)

## Reports, the gate and projects

- [Reports and the gate](reports-and-the-gate.md)
- [Findings, weakenings and renames in the gate](findings-and-renames.md)
- [How many harmless edits the gate blocks](gate-accuracy.md)
- [The server compares and renders a gate](gate-on-the-server.md)
- [Edits that no verdict shows](edits-behind-an-undeclared-external.md)
- [Advice as data](advice-as-data.md)
- [An edit is checked while its base still runs](rolling-deployments.md)
- [The rollout of a new outbox](rollout-of-a-new-outbox.md)
- [Projects: one head for many repositories](projects.md)
- [The order of publications](publication-order.md)
- [The head holds no copy of another component's declaration](owners-of-shared-declarations.md)
- [The server enforces a project's policy](policies-and-approvals.md)
- [The graph of a model, and the impact of a change](graph-and-impact.md)
- [The map draws the edges of one node at a time](map-of-services.md)
- [Comparing the work of two models](comparing-work.md)
- [An unfinished base](unfinished-base.md)
- [The cost of the rollout check and of the gate](cost-of-the-gate.md)
- [Planners follow merges](planners-follow-merges.md)
- [The cost of the rollout's rules](cost-of-the-rollout-rules.md)
- [Does an advised mark prove a faulty design unseen?](trusted-marks-are-gated.md)

## Servers and scheduling

- [Where a server loads and plans models](service-planner-processes.md)
- [Planners are forks of a template, and a wide edit gets its own](planner-template.md)
- [A new planner starts from a snapshot in the store](planner-snapshots.md)
- [A snapshot whose results the cache has lost](snapshot-without-its-results.md)
- [Empty caches, cold planners and wide edits at ten times the size](cold-starts.md)
- [Scheduling checks on workers](scheduling.md)
- [The order and the priority of checks](order-of-checks.md)
- [One item for each core](one-item-for-each-core.md)
- [A pull request behind the work of its base](slow-checks.md)
- [The deadline covers the queue, planning and the base](deadline-covers-the-wait.md)
- [Throughput that fell as the queue grew, and faults that were not failures](overload.md)
- [The cost of `submit` and `report`](client-latency.md)
- [Workers and clients learn of servers](discovery-of-servers.md)
- [The transport between nodes](node-transport.md)
- [The slowest answers under faults](stalls-under-faults.md)
- [Outdated results and releases](outdated-results-and-releases.md)
- [Deadlines and memory are enforced from outside](enforced-deadlines.md)
- [One fault at peak load, and a soak](faults-at-peak-load.md)
- [Why a server's main process grows](growth-of-a-server.md)
- [Three loosened checks of the fault campaigns](stricter-fault-campaigns.md)

## The partitioned search

- [The protocol of the partitioned search](partitioned-search-protocol.md)
- [The partitioned search on many machines](partitioned-search-scale.md)
- [Saving each partition on its own](independent-saves.md)
- [The partitioned search under continuous faults](churn.md)
- [Three hops among many machines](three-hops.md)
- [Searches with more workers than cores, and with a partition that is being loaded](workers-and-cores.md)
- [10^10 states on 1,000 workers, with a death every 3 s and a slow machine](hot-search-under-churn.md)

## The store

- [The store: what is confirmed, who owns a run, and what a run stores](service-store.md)
- [The replicated store and its gate](replicated-store.md)
- [One repair mechanism, outside the store](acknowledgement-log.md)
- [The store's share of a pull request](store-round-trips.md)
- [A start that does not read the whole store](store-start.md)
- [A year of runs](a-year-of-runs.md)
- [Replacing a node of the store while it runs](store-node-replacement.md)
- [A candidate that dies in its promotion](abandoned-promotion.md)
- [Two stale answers of the store](stale-answers-of-the-store.md)
- [Connection poolers](connection-poolers.md)
- [An independent test of the store](store-independent-test.md)
- [How many replicated stores the tests run at once](concurrent-stores-in-tests.md)
- [One rule for which store a server may serve](which-store-a-server-may-serve.md)

## Workloads and measurements

- [Generated models](generated-models.md)
- [Wide handlers in the generated company](wide-workload.md)
- [The flows shape of the generated company](flows-company.md)
- [How the published figures were taken](measurements.md)
- [The whole path of a pull request](pull-request-path.md)
- [Where the time goes](where-the-time-goes.md)
- [The time of the workers](time-of-the-workers.md)
- [Limits that count work](limits-on-work.md)
- [Measuring ten times the model on several machines](ten-times-the-model.md)
- [The figures of release 0.1.0](performance-0.1.0.md)

## Reviews and tests

- [An independent search for wrong proofs](soundness-review.md)
- [The third search for wrong proofs](third-soundness-review.md)
- [The fourth search for wrong proofs](fourth-soundness-review.md)
- [Wrong proofs within one service](wrong-proofs-within-a-service.md)
- [Wrong disproofs](wrong-disproofs.md)
- [Five variants of known kinds that stay proven](open-variants-of-known-kinds.md)
- [Twenty public bug reports](public-bug-reports.md)
- [A fourth system, and 94 pairs of designs from the user documents](fourth-system.md)
- [A first use, from the documentation alone](first-use.md)
- [124 pairs of designs from the rewritten manual](pairs-from-the-manual.md)
- [An independent review of the last changes before 0.2.0](review-of-last-changes.md)
- [The long modes on new seeds](long-modes.md)
- [Seeds that failed in the long modes](long-mode-seeds.md)
- [A review of the tests that had been narrowed](narrowed-tests.md)
- [The promise checker: judging the service from its clients' record](promise-checker.md)
- [Which proofs does a history justify?](durable-review.md)
- [Suspected wrong proofs that had no test](four-suspected-proofs.md)

## The code and the manual

- [Review for maintenance](maintenance-review.md)
- [Package layers and test tiers](package-layers-and-test-tiers.md)
- [Import cycles, names and traversals](names-and-traversals.md)
- [The manual for the authors of models](manual-for-model-authors.md)
- [The generated reference, and the check of the changelog](generated-reference.md)

## Case studies of wrong verdicts

- [A booking that abandons hid the early cancellation](abandoning-creator-hid-early-call.md)
- [An amount in a change event was lost behind a version guard](amount-behind-version-guard.md)
- [A ninth subscriber or a forwarding service hid a fault](busy-topics-and-forwarding-hops.md)
- [A callee awaits a later message](callee-awaits-a-later-message.md)
- [A cancellation before the payment row](cancellation-before-the-payment-row.md)
- [A cancellation by a delete](cancellation-by-a-delete.md)
- [A check that failed open was taken for a cache](check-fails-open-by-key.md)
- [A claim that is confirmed by its status](claim-confirmed-by-its-status.md)
- [A flag that only one branch sets hid work from the guards](conditional-let-hides-work.md)
- [The loser of an insert took the winner's row for its own](conflict-taken-for-own-row.md)
- [A cancellation that overtook its booking was proven unless an outcome was named `not_found`](early-call-by-any-outcome.md)
- [An early input was dropped behind a poller](early-input-behind-poller.md)
- [An event announced a row that was not written](event-without-row.md)
- [False alarms behind a version check](false-alarms-behind-a-version-check.md)
- [A status query counted as a resend, and two notices had no true remedy](false-alarms-of-new-loss-patterns.md)
- [Further reordered copies](further-reordered-copies.md)
- [Handlers that a row splits](handlers-split-by-a-row.md)
- [An insert that a subscriber misses](insert-missed-by-a-subscriber.md)
- [A job is published before a rejection](job-published-before-a-rejection.md)
- [A late claim behind a second read](late-claim-behind-a-second-read.md)
- [Three losses were found only in their first form](losses-by-message-or-element.md)
- [A number that is drawn in another operation](number-drawn-in-another-operation.md)
- [A number that is read back in other forms](number-read-back-in-other-forms.md)
- [One amount was paid twice without any fault](one-amount-on-two-ways.md)
- [An overwritten key from another source](overwritten-key-from-another-source.md)
- [A pending status overwrites its reply](pending-status-overwrites-its-reply.md)
- [A price that a charge and its refund each read](price-read-by-charge-and-refund.md)
- [A provider's check before a call that can decline](provider-check-with-a-decline.md)
- [A renewal under the key of its subscription was proven](renewal-with-event-identifier.md)
- [A second pause or booking passed for a duplicate of the first](repeated-transition-reuses-key.md)
- [A resend under another prefix, or to another external, was proven](resend-under-prefix-or-to-other-external.md)
- [A second charge before the reply](second-charge-before-the-reply.md)
- [Two settings cross at an external](settings-cross-at-an-external.md)
- [A fault was proven while an equal operation of another load was in use](shared-footprint-hides-pattern.md)
- [Shared work excused real losses](shared-work-excused-losses.md)
- [A total that is reset after its payout](total-reset-after-its-payout.md)
- [An update or an upsert as a test](update-or-upsert-as-a-test.md)
- [Work beside an untested status or delete](work-beside-an-untested-status-or-delete.md)

## Bugs: duplicates and keys

- [Baseline hides surplus](bug-baseline-hides-surplus.md)
- [Callee repeat does work](bug-callee-repeat-does-work.md)
- [Bug: a derived key of a table hid a shared provider key](bug-derived-key-hides-shared-key.md)
- [Double route variants](bug-double-route-variants.md)
- [`uuid4` in a key is a constant](bug-generated-word-in-key.md)
- [A reset by a computed status](bug-guard-reset-by-computed-status.md)
- [A counter that many inputs reset](bug-guard-reset-by-counter.md)
- [A reset behind an impossible shortcut](bug-guard-reset-by-longer-sequence.md)
- [A guard that the operation itself resets](bug-guard-reset-by-own-operation.md)
- [A guard that a prefix read tests](bug-guard-reset-by-prefix.md)
- [Two guards of one step](bug-guard-reset-of-two-guards.md)
- [The limits on resets of a guard failed open](bug-guard-resets-fail-open.md)
- [A guard that returns to its value](bug-guard-returns-to-its-value.md)
- [Identity passed on](bug-identity-passed-on.md)
- [No input carried a generated identifier](bug-input-never-names-fresh-id.md)
- [Inputs share message](bug-inputs-share-message.md)
- [An integer and a string never met in a key](bug-integer-and-string-keys.md)
- [Kafka presets with different keys](bug-kafka-keys-differ.md)
- [List key by position](bug-list-key-by-position.md)
- [Loop repeats request](bug-loop-repeats-request.md)
- [A new call widens an identity in the edit alone](bug-new-call-widens-identity.md)
- [A new subscriber seems to change the key of a shared inbox](bug-new-subscriber-rekeys-inbox.md)
- [A key that is null after two inputs](bug-null-key-after-two-inputs.md)
- [Null keys shared a partition](bug-null-routing-key.md)
- [Provider key across a call](bug-provider-key-across-call.md)
- [A resend after the retention of its key](bug-resend-outlives-retention.md)
- [A resend under a new identity](bug-resend-under-new-identity.md)
- [A resend by a timer, a request or a dispatcher](bug-resend-variants.md)
- [Resend with key prefixes](bug-resend-with-key-prefixes.md)
- [Retry sends other values](bug-retry-sends-other-values.md)
- [A capture and a refund with one ledger key](bug-shared-ledger-key.md)
- [One input reaches the same work on two routes](bug-two-routes-repeat-work.md)
- [The parts of a widened field could equal nothing else](bug-widened-field-was-no-field.md)

## Bugs: races and stale values

- [The edits that two lints advised also proved faulty designs](bug-advised-edit-proves-late-call.md)
- [An amount or an identifier hid a setting that arrives in either order](bug-amount-hides-sent-setting.md)
- [A check in the `where` of a write was no read](bug-check-by-conditional-write.md)
- [Copies that diverge from their source](bug-copies-diverge.md)
- [A write passed for a claim, and an email for a refund](bug-deferred-write-false-claim.md)
- [A deferred write was not compared with its test](bug-deferred-write-missed.md)
- [Two operations passed one test](bug-deferred-write-two-entry-points.md)
- [Protections that only looked like ones](bug-deferred-write-weak-retest.md)
- [Two bookings of one reported slot were proven](bug-dependent-answers-were-assumed.md)
- [Erased value variants](bug-erased-value-variants.md)
- [An exit, a second send or a mark hid a race](bug-exit-or-mark-hides-race.md)
- [A cache that is cleared before the write](bug-invalidation-before-write.md)
- [Two transactions each missed the other's row](bug-join-by-missed-updates.md)
- [A correct join of three messages is unknown](bug-join-of-three.md)
- [Join ships twice](bug-join-ships-twice.md)
- [Two assumptions excluded late calls that the model's own timeouts cause](bug-late-calls-were-assumed.md)
- [Late claim on two targets](bug-late-claim-on-two-targets.md)
- [A call before the change of its status](bug-late-transition.md)
- [A lock that is released between the charge and its record gave a proof](bug-lock-retaken-for-write.md)
- [A deferred write behind a long path](bug-long-path-to-deferred-write.md)
- [An older message overwrote a newer status](bug-older-message-sets-status.md)
- [Ordering ignores broken identity](bug-ordering-ignores-broken-identity.md)
- [Overwrite by another service](bug-overwrite-by-other-service.md)
- [Overwritten status variants](bug-overwritten-status-variants.md)
- [A rule missed write skew after a weaker write](bug-pg-write-skew-after-weaker-write.md)
- [Price read by two operations](bug-price-read-by-two-operations.md)
- [A value that is published after its lock](bug-publish-after-release.md)
- [Deleting `publish_order: none` gave a proof](bug-publish-order-deleted.md)
- [Publish order stale proof](bug-publish-order-stale-proof.md)
- [Read skew through callees](bug-read-skew-through-callees.md)
- [A read that chooses between an update and its upsert](bug-read-then-upsert.md)
- [A read-modify-write at a provider or a callee](bug-remote-read-modify-write.md)
- [Reordered copy variants](bug-reordered-copy-variants.md)
- [A reply for an outdated value](bug-reply-for-outdated-value.md)
- [Two reads of one cell gave one input two values](bug-second-read-of-value.md)
- [An unrelated subscriber took the only selector of a topic](bug-second-selector-hides-fault.md)
- [A balance that is sent, and debited later](bug-sent-balance-debited-later.md)
- [Serializable append](bug-serializable-append.md)
- [An operation that reaches a provider through a callee drops out of `serialization`](bug-serialization-through-adapter.md)
- [Sibling changes tested status](bug-sibling-changes-tested-status.md)
- [Races on two rows without a conflicting write](bug-skews.md)
- [Projections with a `where`, a delete or a message](bug-stale-projection-variants.md)
- [An older projection overwrote a newer one](bug-stale-projection.md)
- [A stale answer made a subscriber skip its work](bug-stale-query-loses-shipment.md)
- [Stale read through a provider](bug-stale-read-through-provider.md)
- [A lost update was proven race free if the value passed through a row](bug-stale-value-through-row.md)
- [Only a webhook set the status that checkout tested](bug-status-set-by-webhook.md)
- [Decisions, statuses and calls that cross](bug-statuses-and-calls-cross.md)
- [A stored quote hid a second value](bug-stored-quote-hides-second-value.md)
- [Values that were written back in other ways](bug-stored-value-variants.md)
- [A transfer to the same account](bug-transfer-to-same-account.md)
- [Two services decide on copies](bug-two-services-decide-on-copies.md)
- [A call that only a read guards](bug-unclaimed-call.md)
- [Reads that no search judges](bug-unjudged-reads.md)

## Bugs: early inputs and lost work

- [Abandoned fail leaves callee](bug-abandoned-fail-leaves-callee.md)
- [Abandoned input hides others](bug-abandoned-input-hides-others.md)
- [Atomic callee loses work](bug-atomic-callee-loses-work.md)
- [A cancellation overtook a booking that had no key](bug-booking-without-key.md)
- [Callee awaits its caller's row](bug-callee-awaits-callers-row.md)
- [Callee needs its caller's lease](bug-callee-needs-callers-lease.md)
- [A pass-through caller hid an early query](bug-caller-hides-early-query.md)
- [Check, charge, then claim was proven race free](bug-charge-before-lost-claim.md)
- [A key that lacks part of the identity dropped other inputs](bug-coarse-keys.md)
- [Compensation behind facade](bug-compensation-behind-facade.md)
- [A callee compensated a call that was never applied](bug-compensation-without-forward-step.md)
- [The name `delivery_id` hid a shared inbox](bug-delivery-id-hides-shared-inbox.md)
- [Early call variants](bug-early-call-variants.md)
- [An early input that awaits an update](bug-early-input-after-update.md)
- [Early input asks another service](bug-early-input-asks-other-service.md)
- [An input that overtakes a peer's call](bug-early-input-before-call.md)
- [An early input behind a callee](bug-early-input-behind-callee.md)
- [Early inputs within one handler](bug-early-input-in-one-handler.md)
- [An early request whose rejection is acknowledged](bug-early-input-rejected-by-callee.md)
- [A release overtook its hold](bug-early-input-restores-value.md)
- [An early input did part of its work under `atomic`](bug-early-input-under-atomic.md)
- [An early input used a column that was still unset](bug-early-input-unset-column.md)
- [Early inputs that write the awaited row](bug-early-input-variants.md)
- [Any other step hid an early input](bug-early-input-with-other-work.md)
- [A reply that overtakes a poller's write](bug-early-reply-to-poller.md)
- [Expiry sweeper hides loss](bug-expiry-sweeper-hides-loss.md)
- [Two inputs that did the same work were disproven](bug-false-alarm-shared-work.md)
- [Final state and a job through the outbox](bug-final-state-outbox-job.md)
- [A flow settled a hazard that it could never see](bug-flow-settles-without-a-row.md)
- [A free choice, an open value or a limit excused a loss](bug-free-choice-excuses-loss.md)
- [A stored or sent decline counted as tested](bug-ignored-decline-behind-other-work.md)
- [Ignored miss variants](bug-ignored-miss-variants.md)
- [Job before commit behind a callee, a forwarder or its own handler](bug-job-before-commit-behind-routes.md)
- [Two pollers sent one provider key for different work](bug-jobs-share-provider-key.md)
- [A pickup that arrived after its delivery lost its fee](bug-later-stage-skips-work.md)
- [A lock that ends before the mark turned a double refund into a proof](bug-lock-ends-before-mark.md)
- [A lookup found no call from elsewhere](bug-lookup-finds-nothing.md)
- [An edit changed what a mark claims](bug-mark-claims-other-steps.md)
- [A cycle of messages behind inboxes](bug-message-cycle-behind-inbox.md)
- [A write after a miss on the same table lost an update](bug-miss-decides-same-table.md)
- [Proofs listed assumptions that the model's own steps break](bug-model-breaks-assumption.md)
- [The name of a field let a loss be proven](bug-names-decide-losses.md)
- [The senders in the model stood for all senders of an open topic](bug-open-topic-hides-early-query.md)
- [Query answers no after fault](bug-query-answers-no-after-fault.md)
- [Rejected input is shipped](bug-rejected-input-is-shipped.md)
- [A retry that a read by prefix rejects was proven](bug-rejection-by-prefix-read.md)
- [Result hides lost work](bug-result-hides-lost-work.md)
- [Retry topic shares inbox](bug-retry-topic-shares-inbox.md)
- [Under `atomic`, one loss hid another](bug-second-loss-under-atomic.md)
- [Shared inbox variants](bug-shared-inbox-variants.md)
- [Shared inbox](bug-shared-inbox.md)
- [A stored value, or a forwarded one, was assumed to differ from every other key](bug-stored-value-as-key.md)
- [Stuck on null column](bug-stuck-on-null-column.md)
- [Subscriber rejects](bug-subscriber-rejects.md)
- [Sweeper behind a callee](bug-sweeper-behind-callee.md)
- [A proof did not list the delay of a continuation](bug-sweeper-starts-after-retention.md)
- [A tombstone expired before the input that it had to stop](bug-tombstone-expires.md)
- [Tombstone of request expires](bug-tombstone-of-request-expires.md)
- [Steps acted on a call whose outcome they did not know](bug-unanswered-calls.md)
- [Unstarted job hides loss](bug-unstarted-job-hides-loss.md)
- [Unused binding hides a rejection](bug-unused-binding-hides-rejection.md)
- [A version guard that drops work](bug-version-guard-drops-work.md)
- [A webhook that waits for its row was disproven](bug-webhook-waits-for-result.md)
- [Work beside an ignored miss](bug-work-beside-ignored-miss.md)

## Bugs: other verdicts

- [An accepted finding skipped every later check](bug-accept-skips-later-checks.md)
- [Callee never late](bug-callee-never-late.md)
- [A caller waited for its own serial member](bug-callee-on-callers-member.md)
- [A durable callee was resumed only once](bug-callee-resumed-once.md)
- [Direction of a callee's version guard](bug-callee-version-direction.md)
- [The search of several services lacked executions that the semantics has](bug-composed-search-lacked-executions.md)
- [A conditional insert of literals was taken for a default](bug-conditional-insert-in-transaction.md)
- [Message types, indexes and dead letters hid faults](bug-constructs-hide-faults.md)
- [The interpreter measured progress against expired rows](bug-counter-rows-after-expiry.md)
- [A counter with another addend than one literal was refuted](bug-counter-with-other-addends.md)
- [A flow was proven although another service takes a provider key](bug-cut-omits-colliding-provider-key.md)
- [A cycle of messages behind a second path was missed](bug-cycle-behind-second-path.md)
- [A count on each side of a distant threshold was proven](bug-distant-thresholds.md)
- [An unconfirmed finding did not replay](bug-doubted-trace-does-not-replay.md)
- [An entity that is named like a request](bug-entity-named-like-request.md)
- [Deleting a fact disproved a proof](bug-fact-removal-disproves.md)
- [A contradicted fact, an unlisted fact and misleading advice](bug-facts-and-advice-of-flows.md)
- [False alarms across operations](bug-false-alarms-across-operations.md)
- [A first plan searched one cycle again for each field](bug-first-plan-searches-one-cycle-for-each-field.md)
- [A full-width or invisible character turns a reference into a literal](bug-full-width-word-is-literal.md)
- [The searches of further roots had no fault, and ended silently](bug-further-roots-end-silently.md)
- [A workflow that updates a row which it read by an index was unknown](bug-indexed-row-in-workflow.md)
- [Counterexamples with an input that no sender produces, or with a harmless refresh](bug-input-that-no-sender-produces.md)
- [Insert conflicts with own insert](bug-insert-conflicts-with-own-insert.md)
- [A result never equalled a number](bug-int-result-never-equal.md)
- [`bounds: {items: 3}` on a subscriber crashed the run](bug-items-of-one-operation.md)
- [The combinations of guard resets were built before their length was tested](bug-joint-resets-cubic.md)
- [Five faults between operations had no lint](bug-lints-miss-direct-forms.md)
- [The check of a long `match` grew with the fourth power of its cases](bug-long-match-costs-fourth-power.md)
- [A rule proves a faulty design at `bounds: {inputs: 1}`](bug-low-bounds-weaken-a-rule.md)
- [Lowerings disproved correct designs](bug-lowerings-disprove-correct-designs.md)
- [`publish_order: preserved` was trusted across the outboxes of two services](bug-outboxes-of-two-services.md)
- [An outcome in both `outcomes` and `transient_outcomes` disproved a correct retry](bug-outcome-is-also-transient.md)
- [A send that does not disable another was not compared with it](bug-override-beside-reply.md)
- [Own conflicts, rejected jobs, lookups and null rows](bug-own-conflicts-and-null-rows.md)
- [After an edit of a topic, runs undid each other](bug-parent-after-a-topic-edit.md)
- [Peer field types](bug-peer-field-types.md)
- [A permanent inbox hid a resend whose key had expired](bug-permanent-inbox-hides-resend.md)
- [The `invariants` of a sweeper were unknown in a correct saga](bug-poller-as-peer-strands-row.md)
- [A poller kept its member when its routing column changed](bug-poller-routing-column-changes.md)
- [A poller with more stages than inputs](bug-poller-stages-beyond-capacity.md)
- [Poller's condition ignored in sent values](bug-poller-where-ignored.md)
- [The pooled search marked sends and branches beyond the bounds](bug-pooled-search-marks-sends.md)
- [A read by prefix saw rows in an empty table](bug-prefix-rows-in-empty-table.md)
- [Two presets implied `at_most_once`](bug-presets-at-most-once.md)
- [Presets and statements contradicted the defaults of their systems](bug-presets-contradict-defaults.md)
- [Deleting a fact turned an unknown into a disproof](bug-publisher-doubt-needs-fact.md)
- [A result that a resend or an error had caused was proven behind a second table](bug-recorded-result-after-resend.md)
- [A counter that each attempt creates anew hides an input that never completes](bug-recreated-counter-is-progress.md)
- [A violation was refuted without a setup input](bug-refutation-without-setup-input.md)
- [A replaced row of a `unique: false` table](bug-replace-leaves-two-rows.md)
- [A callee's result is taken never to repeat if it is passed on, or has a generated value too](bug-result-behind-gateway.md)
- [A check crashed on two subscribers that inspect a result](bug-result-field-of-one-subscriber.md)
- [A result was never null](bug-result-null-test.md)
- [Two results were never equal](bug-results-never-equal.md)
- [Several senders outlasted a retention](bug-retention-and-several-senders.md)
- [A root named a generated id before anything had exposed it](bug-root-guesses-fresh-value.md)
- [The three faulty designs that docs/proven.md listed](bug-rows-of-proven-md.md)
- [The search gave fields of two namespaces one value](bug-search-ignores-namespaces.md)
- [Segments do not join](bug-segments-do-not-join.md)
- [Sender breaks list type](bug-sender-breaks-list-type.md)
- [Sent null missed](bug-sent-null-missed.md)
- [Two counters passed for one sequence, and other senders that do not count](bug-separate-counters.md)
- [Sequence per row](bug-sequence-per-row.md)
- [A row that enables a peer](bug-setup-row-of-peer.md)
- [One update for a payment and its resend hid the resend](bug-shared-update-hides-resend.md)
- [Early and late signals were proven](bug-signals-early-and-late.md)
- [Snapshot sends null](bug-snapshot-sends-null.md)
- [A snapshot of a large company could not be restored](bug-snapshot-with-foreign-classes.md)
- [Stale unknown after new fact](bug-stale-unknown-after-new-fact.md)
- [A comparison of strings in a resent call gave no verdict](bug-string-order-in-resent-call.md)
- [`+1` and `attempt` load as constants](bug-typed-increment-and-attempt-are-constants.md)
- [A repeated check that ended early crashed its run](bug-unfinished-minimization-crashes-the-run.md)
- [Bug: an edit of a receiver passed while the check of its sender was unfinished](bug-unfinished-sender-passes-receiver.md)
- [A wait without a timeout was trusted to end within the retry window](bug-untimed-wait-keeps-window.md)
- [A wait outlasted the retry window of its workflow](bug-wait-outlasts-retry-window.md)
- [An operation with the wrong lock dropped out of `serialization`](bug-wrong-lock-name-is-no-peer.md)

## Bugs: the gate, projects and commands

- [Bug: an `accept` or a known finding excused more than itself](bug-accept-hides-other-findings.md)
- [A copy with a YAML anchor stays in the head](bug-anchored-copy-blocks-owner.md)
- [Api equalities](bug-api-equalities.md)
- [Bug: an approval passed a rollout that was never checked](bug-approval-skips-rollout.md)
- [Bug: an approval covered other tiers, later receivers and unfinished checks](bug-approvals-cover-too-much.md)
- [A cancelled run had a weakening that its complete run lacks](bug-cancelled-run-has-more-hazards.md)
- [A documented CI job passed because it found no base](bug-ci-job-passes-without-base.md)
- [Passwords, closed pipes, the GitLab label, and what `audit` and a proof omitted](bug-command-messages.md)
- [A token exceeded its component](bug-component-scope.md)
- [`conform` accepts a session lock of another connection](bug-conform-accepts-foreign-lock.md)
- [`conform` accepts an index that merges keys or enforces nothing](bug-conform-accepts-unfit-index.md)
- [`import` drafts a topic that does not load](bug-conform-draft-of-differing-enumerations.md)
- [`conform` drops the effects of some queries](bug-conform-drops-query-effects.md)
- [The annotations and the SARIF of `conform` miss their files](bug-conform-formats-miss-locations.md)
- [The helper missed a reconnection and the database of PyMySQL](bug-conform-helper-misses-reconnection.md)
- [`retrycheck_otel` records transactions that do not exist, and misses others' ends](bug-conform-helper-misses-transactions.md)
- [`retrycheck_otel` records commits that failed, and omits some that happened](bug-conform-helper-records-wrong-commits.md)
- [`conform` ignores code that changes a table from elsewhere](bug-conform-ignores-indirect-writers.md)
- [`conform` does not compare the key of an insert](bug-conform-ignores-insert-key.md)
- [`conform` never compares the table of an outbox](bug-conform-ignores-outbox-table.md)
- [`conform` does not compare a poller's query](bug-conform-ignores-poll-condition.md)
- [`conform` ignores when a span ends](bug-conform-ignores-span-ends.md)
- [`import` moves a write of another connection into the transaction](bug-conform-import-moves-write.md)
- [`conform` keeps an index that a migration has dropped](bug-conform-keeps-dropped-index.md)
- [A column named `engine` makes `conform` read PostgreSQL as MySQL](bug-conform-misdetects-mysql.md)
- [`conform` missed migrations and cascades that delete rows](bug-conform-misses-deleted-rows.md)
- [`conform` accepts statements with indirect effects](bug-conform-misses-indirect-drifts.md)
- [`conform` misses a MySQL engine without transactions](bug-conform-misses-mysql-engine.md)
- [`conform` missed values that a domain or an outbox refuses](bug-conform-misses-refused-values.md)
- [An array that is not required never conforms](bug-conform-optional-array.md)
- [`conform` accepted a relay that loses rows](bug-conform-relay-skips-rows.md)
- [`conform` skips a forward migration](bug-conform-skips-forward-migration.md)
- [`conform` did not compare a sum of three terms](bug-conform-skips-longer-sums.md)
- [An `int` conforms with a timestamp or a `real`](bug-conform-skips-other-types.md)
- [`conform` compares only one of two messages with one name](bug-conform-skips-second-message.md)
- [`conform` skips the clauses and spans that it does not know](bug-conform-skips-unknown-clauses.md)
- [`conform` skips the parts of a schema that it does not know](bug-conform-skips-unknown-schema-parts.md)
- [`conform` credits an isolation level that the database ignores](bug-conform-trusts-void-isolation.md)
- [A converted base report switched off the test for weakenings](bug-converted-base-report.md)
- [A copy adds trusted members to another component's declaration](bug-copy-adds-trusted-members.md)
- [Bug: a copy kept a trusted member that its owner had removed](bug-copy-keeps-removed-mark.md)
- [Clients of earlier releases passed a gate that fails](bug-earlier-clients-pass-the-gate.md)
- [Edits passed behind a known hazard, a known duplicate or an exempt send](bug-edit-behind-hazard-or-exempt-send.md)
- [An edit of a correct step passed behind a known finding](bug-edit-behind-known-finding.md)
- [`pull --run ''` printed a traceback](bug-empty-run-identifier.md)
- [A finished run excused a foreign edit](bug-equal-run-skips-ownership.md)
- [The rename of a field failed the gate](bug-field-rename-fails-gate.md)
- [Finding hides finding](bug-finding-hides-finding.md)
- [Bugs: bases of other releases, tokens, and `pull`](bug-gate-bases-tokens-and-pull.md)
- [The gate passed edits behind relays, of exempt sends, and beside pending files](bug-gate-behind-relays-and-pending-files.md)
- [Gate commands](bug-gate-commands.md)
- [The gate passed work behind existing marks, skipped checks and known findings](bug-gate-exempt-paths-and-skipped-checks.md)
- [The gate passed work behind existing lossy relays, and edits of exempt sends](bug-gate-lossy-relays-and-exempt-sends.md)
- [A double charge passed against an outdated base](bug-gate-outdated-bases.md)
- [Bug: the gate passed deleted work and lost protections](bug-gate-passes-deleted-work.md)
- [Gate renames](bug-gate-renames.md)
- [Bug: edits that passed as renames, as new fields, or behind a known hazard](bug-gate-trusts-equivalence.md)
- [The GitHub jobs expose the publishing token, and miss two events](bug-github-jobs-miss-events.md)
- [Bug: another literal or an inverted test deleted work, and passed the gate](bug-literal-disables-work.md)
- [Bug: a further case in a long `match` crashed the gate](bug-long-match-crashes-gate.md)
- [The model's hash, and the reports of earlier releases](bug-model-hash.md)
- [A new publisher, or the holder of a fact, weakened the checks of another component](bug-new-publisher-takes-over.md)
- [An earlier client passed faulty edits, and `submit --base` was refused during an upgrade](bug-outdated-client-passes-edits.md)
- [Pending blocks other teams](bug-pending-blocks-other-teams.md)
- [An edit passed against the outdated files of a pending component](bug-pending-component-passes-gate.md)
- [One pending user of a shared procedure blocks every team](bug-pending-procedure-user-blocks-all.md)
- [A subscriber in pending files was not seen](bug-pending-subscriber-unseen.md)
- [A third pending component blocks a pair](bug-pending-third-blocks-pair.md)
- [A publication from outside its repository restored an earlier commit](bug-publication-without-its-repository.md)
- [Bug: the gate passed a publish that moved ahead of its work](bug-publish-moves-ahead-of-its-work.md)
- [A known duplicate or hazard hid new work](bug-receiver-behind-known-duplicate.md)
- [A new type that an operation sends to itself passed the gate](bug-release-sends-new-type-to-itself.md)
- [A plain rename failed the gate beside an unknown](bug-rename-beside-unknown.md)
- [Pure renames failed the gate](bug-rename-fails-gate.md)
- [A repeated approval was confirmed and not saved](bug-repeated-approval-was-dropped.md)
- [The report showed wrong verdicts and counts](bug-report-display.md)
- [Bug: the rollout missed a merged pool, a switched topic of dead letters, and literals against a report](bug-rollout-misses-pools-and-dead-letters.md)
- [The rollout check crashed on a workflow whose history changes its key](bug-rollout-of-two-histories.md)
- [Bug: a rollout checked no flow and no `once_per`, and an old opt-out disabled it](bug-rollout-skips-flows.md)
- [A component takes a reserved service in two publications](bug-service-taken-by-a-table.md)
- [Bug: a check that did not finish hid its dependencies, and an accepted finding](bug-skipped-check-hides-dependencies.md)
- [One step was taken for another](bug-step-pairing.md)
- [The test of a submission's base fails after another test of its file](bug-test-of-a-base-depends-on-test-order.md)
- [The token of one component could block the publications of another](bug-token-blocks-other-components.md)
- [Bug: one unfinished check of the base hid every counterexample of a rollout](bug-unfinished-base-hides-rollout-counterexample.md)
- [Bug: the blockers of an unfinished check of the base counted as known](bug-unfinished-base-lists-more-blockers.md)
- [An unreachable copy of an update failed the gate](bug-unreachable-copy-creates-rows.md)
- [An upgrade invalidates a head](bug-upgrade-invalidates-head.md)
- [Bug: a valid component stayed pending, and a used key ignored the revision](bug-valid-component-stays-pending.md)
- [Bug: the listing, the status and the pages contradicted the command](bug-views-contradict-exit-code.md)
- [Work moved out of the checks, and the gate passed](bug-work-moves-out-of-checks.md)

## Bugs: servers, workers and searches

- [A body of millions of strings silenced a server](bug-body-of-many-strings-holds-server.md)
- [A cancelled search left its segments](bug-cancel-leaves-segments.md)
- [A cancellation restarted an equal run](bug-cancel-restarts-equal-run.md)
- [During a cold start, large runs blocked small ones](bug-cold-start-blocks-small-runs.md)
- [A burst below the limit on connections is reset](bug-connection-burst-is-reset.md)
- [Searches with a continuation never ended](bug-continuation-blocks-every-run.md)
- [A crash of PostgreSQL during an inspection lost confirmed runs](bug-crash_in_inspection_loses_runs.md)
- [A server that was cut from the store kept its workers](bug-cut-server-keeps-workers.md)
- [An early input on an ordered topic crashed the check](bug-early-input-crashes-check.md)
- [An excluded worker with a stalled disk blocked later epochs](bug-excluded-worker-blocks-epoch.md)
- [Failing checkpoints go unnoticed](bug-failing-checkpoints-go-unnoticed.md)
- [Forwarded field crashes the run](bug-forwarded-field-crashes-run.md)
- [A full disk makes a search that is short of memory wait](bug-full-worker-disk-stalls-search.md)
- [Two values beyond a word of the kernel](bug-kernel-word-limits.md)
- [A verdict at the limit on states depended on timing](bug-limit-races-with-violation.md)
- [Memory fault is cached](bug-memory-fault-is-cached.md)
- [A model that exhausted a server's memory got no explanation](bug-model-exhausts-planners.md)
- [A moderately slow link is never excluded](bug-moderately-slow-link.md)
- [New run decided by old release](bug-new-run-decided-by-old-release.md)
- [The long run after a publication was omitted](bug-no-long-run-after-publication.md)
- [The death of a server cost a run its answer](bug-one-fault-costs-the-answer.md)
- [One server's invalid certificate fails half of all submissions](bug-one-invalid-certificate.md)
- [Three stalls of the service that stay open](bug-open-service-stalls.md)
- [The collapse under overload](bug-overload-collapse.md)
- [A partitioned leaf at a kernel limit dropped the rest of its task](bug-partitioned-limit-drops-cubes.md)
- [A partitioned search ignored its limit, and then called it a fault](bug-partitioned-search-ignored-its-limit.md)
- [A paused compilation of the kernel blocked every other process](bug-paused-compilation-blocks-checks.md)
- [A paused fork of a planner held every large run](bug-paused-fork-holds-runs.md)
- [The number of closed pending sockets depended on timing](bug-pending-socket-test-depends-on-timing.md)
- [Planner replaced for ever](bug-planner-replaced-for-ever.md)
- [Another team's run stalled a search that needed all its workers](bug-recalled-workers-stall-search.md)
- [The bodies of refused submissions stayed in memory](bug-refused-bodies-stay-in-memory.md)
- [A closed rejection was reported again](bug-rejection-finding-crashes.md)
- [A scenario of the promise checker starves in its own load](bug-scenario-starves-in-load.md)
- [A server without heartbeats claimed its lost run again](bug-server-without-heartbeats-claimed-runs.md)
- [The cold load of the only planner blocked small runs](bug-single-planner-blocks-small-runs.md)
- [A slow clock reordered publications](bug-slow-clock-reordered-publications.md)
- [A model of 30 lines with a poller got no answer](bug-small-models-without-answer.md)
- [A small run waited behind a backlog](bug-small-run-waits-behind-backlog.md)
- [Replaced snapshots filled the store](bug-snapshots-fill-the-store.md)
- [A refusal of the solver ended the search](bug-solver-refusal-ends-search.md)
- [A stalled disk blocked a partitioned search](bug-stalled-disk-blocks-search.md)
- [A stalled report of a large model held the other runs of its planner](bug-stalled-report-holds-runs.md)
- [A server that started into a loss hid its metrics](bug-starting-server-hid-its-metrics.md)
- [A takeover granted a whole deadline again](bug-takeover-exceeds-two-minutes.md)
- [Overload over TLS](bug-tls-overload.md)
- [Bug: an unfinished base delayed every pull request, and failed comments](bug-unfinished-base-delays-edits.md)
- [Unrealized rows slow a check](bug-unrealized-rows-slow-check.md)
- [An upgrade in place strands the workers](bug-upgrade-strands-workers.md)
- [Waits without a limit](bug-waits-without-a-limit.md)
- [Each run planned a wide merge again](bug-wide-merge-planned-by-each-run.md)

## Bugs: the store

- [An abandoned timeline wins a cold start](bug-abandoned-timeline-wins-cold-start.md)
- [An accepted loss removed a policy that a log had](bug-accepted-loss-removed-policy.md)
- [`admin` merged a log into another store](bug-admin-changed-another-store.md)
- [Three faults of `admin`](bug-admin-files-and-options.md)
- [`admin status` migrated the store of a running earlier release](bug-admin-migrates-store.md)
- [Admin uses another directory](bug-admin-uses-another-directory.md)
- [A backup during a repair omits runs](bug-backup-during-repair-omits-runs.md)
- [A record of a backup can exceed its length prefix](bug-backup-record-overflows.md)
- [A cached page hides damage](bug-cached-page-hides-damage.md)
- [A standby that crashes during a timeline switch hides its latest WAL](bug-crash-during-timeline-switch.md)
- [Damaged head blocks project](bug-damaged-head-blocks-project.md)
- [A damaged identity skipped a repair](bug-damaged-identity-skipped-repair.md)
- [Damaged node blocks cold start](bug-damaged-node-blocks-cold-start.md)
- [Damaged node never clones](bug-damaged-node-never-clones.md)
- [Damaged results db blocks check](bug-damaged-results-db-blocks-check.md)
- [Damaged store node leads](bug-damaged-store-node-leads.md)
- [A server without power kept its connections](bug-dead-server-kept-its-connections.md)
- [A diverged standby confirms commits that it lacks](bug-diverged-standby-confirms-commits.md)
- [The writes of a downgrade were never logged](bug-downgrade-writes-were-not-logged.md)
- [etcd 3.6 refuses both names of an option](bug-etcd-refuses-both-option-names.md)
- [A promotion that always fails blocks a cold start](bug-failed_promotion_blocks_store.md)
- [A failover did not wait for a log with later writes](bug-failover-did-not-await-a-log.md)
- [A server forgot that PostgreSQL had fallen back to asynchronous commits](bug-fallback-to-asynchronous-commits.md)
- [Damage to a file that PostgreSQL reads once](bug-files-read-once-hide-damage.md)
- [Flipped bit stops queue](bug-flipped-bit-stops-queue.md)
- [A flipped bit in `blobs.is_pinned` hides an intact file](bug-flipped-pin-flag-hides-file.md)
- [A flipped bit in `PG_VERSION` blocks a cold start](bug-flipped_pg_version_blocks_cold_start.md)
- [A full disk counted as empty or damaged in a cold start](bug-full-disk-counts-as-empty.md)
- [A full or hung log held runs, and no backup freed it](bug-full-log-held-runs.md)
- [A hidden home directory broke TLS to PostgreSQL](bug-hidden-home-broke-tls.md)
- [A timeline history that is damaged while its node is down spreads](bug-history-damaged-while-down.md)
- [A hung WAL receiver stops all commits while the third node is lost](bug-hung-wal-receiver.md)
- [An idle session kept a server on a former primary](bug-idle-session-kept-the-former-primary.md)
- [An idle store deposes its leader](bug-idle-store-deposes-leader.md)
- [Another node's crash makes an intact disk count as damaged](bug-intact-disk-declared-damaged.md)
- [An interrupted rewind loses runs](bug-interrupted-rewind-loses-runs.md)
- [A killed Patroni made an intact disk count as damaged](bug-killed-patroni-counts-as-damage.md)
- [A lagging standby accepts WAL that removes confirmed rows](bug-lagging-standby-accepts-removal.md)
- [A large backup never restores into PostgreSQL](bug-large-backup-never-restores.md)
- [Zeros on a running leader reach the standbys](bug-leader-damage-spreads.md)
- [A partly cut or very slow leader is not replaced](bug-leader-hides-its-key.md)
- [A local cluster refused the repair that it asked for](bug-local-cluster-refused-its-repair.md)
- [A log counted as complete although it lacked the rows of a restore](bug-log-counts-as-complete-after-a-restore.md)
- [A lost replication message stopped checkpoints](bug-lost-replication-message.md)
- [A malformed SQLite page stops the queue](bug-malformed-sqlite-stops-queue.md)
- [The migration stopped the running servers](bug-migration-stopped-old-servers.md)
- [A move to PostgreSQL dropped the writes after the backup](bug-move-dropped-later-writes.md)
- [A server with a new log answered from a restored backup](bug-new-server-answered-from-backup.md)
- [A new table waited minutes for its copy](bug-new-table-waits-for-its-copy.md)
- [A backup without counts ended a reported loss](bug-old-backup-ended-a-loss.md)
- [One cut link stops the store](bug-one-cut-link-stops-store.md)
- [A deposed primary keeps the servers](bug-paused-patroni-keeps-servers.md)
- [A paused SQLite writer blocks the others (partly open)](bug-paused-sqlite-writer.md)
- [A leader whose supervisor alone pauses is never replaced](bug-paused-supervisor-keeps-the-key.md)
- [A plain restore discarded a log](bug-plain-restore-discarded-log.md)
- [A standby that refuses damaged WAL loses its intact rows](bug-refusing-standby-loses-its-rows.md)
- [A rejected login counts as evidence of damage](bug-rejected-login-counts-as-damage.md)
- [The WAL relay stalls commits behind an upload into reused pages](bug-relay-stalls-on-reused-pages.md)
- [The WAL relay stops both standbys without a fault](bug-relay-stops-both-standbys.md)
- [An old server decided a new run, because a constant was not raised](bug-release-number-was-not-raised.md)
- [Replaced files without a commit reverted the head](bug-replaced-files-without-a-commit.md)
- [A table that is replaced during a verification counts as damage](bug-replaced-table-counts-as-damage.md)
- [Restore ignored by postgres cluster](bug-restore-ignored-by-postgres-cluster.md)
- [A restore ignored the revocations in its own log](bug-restore-ignored-own-revocations.md)
- [A restore undoes a publication](bug-restore-undoes-publication.md)
- [A store that was restored after its first start could not be rebuilt](bug-restored-store-could-not-be-rebuilt.md)
- [A resumed leader restarted itself while only one standby lived](bug-resumed-leader-resigned-without-majority.md)
- [A log that returned after an accepted loss did not bring its publications back](bug-returning-log-lacked-publications.md)
- [A returning log replaced a newer head](bug-returning-log-undid-publication.md)
- [A rolling move served two stores](bug-rolling-move-served-two-stores.md)
- [A served report could change if its record was in doubt](bug-served-report-had-no-count.md)
- [Servers deadlocked while they refilled a store](bug-servers-deadlocked-in-a-refill.md)
- [A server returned to a former primary](bug-servers-returned-to-former-primary.md)
- [A signal during a node's replay or verification loses confirmed runs](bug-signal-in-replay-loses-runs.md)
- [A slow backup replaced a newer one](bug-slow-backup-replaced-newer-one.md)
- [A slow store stalled requests](bug-slow-store-stalls-requests.md)
- [A server that was paused served a snapshot](bug-snapshot-served-by-paused-server.md)
- [A server on SQLite believes a flipped bit in a value](bug-sqlite-believes-flipped-value.md)
- [A flipped bit turns a SQLite blob into text](bug-sqlite-flipped-type.md)
- [A flipped row ID in a SQLite index changes another row and its copy](bug-sqlite-index-points-to-another-row.md)
- [One damaged block of SQLite's WAL undoes confirmed writes](bug-sqlite-wal-damage-drops-commits.md)
- [A running server believes zeros within a page of SQLite](bug-sqlite-zeros-are-believed.md)
- [A stale page caused a second report](bug-stale-page-caused-second-report.md)
- [One stale page undoes a confirmed write on all three nodes](bug-stale-page-survives-repair.md)
- [A stalled leader undoes its failover](bug-stalled-leader-undoes-failover.md)
- [A leader with stalled WAL senders is never replaced](bug-stalled-wal-senders.md)
- [After a failover, each standby waits for the other](bug-standbys-wait-for-each-other.md)
- [`store status` exits with 0 before the former leader has rewound](bug-status-counts-node-before-rewind.md)
- [A store outage used up the deadline](bug-store-outage-uses-deadline.md)
- [The store recovers slowly on a busy machine](bug-store-tests-under-load.md)
- [Tests of the store leak shared memory](bug-tests-leak-shared-memory.md)
- [An abandoned promotion tied with the current one, and won the cold start](bug-tied-promotions.md)
- [Two clusters on one port](bug-two-clusters-one-port.md)
- [Unverified node leads a cold start](bug-unverified-node-leads-cold-start.md)
- [A verification never finishes](bug-verification-never-finishes.md)
- [Opening a node's directory fails while the node discards its data](bug-version-file-race.md)
- [A voter follows the deposed primary again](bug-voter-follows-deposed-primary.md)
- [The store waits for a dead candidate whose voter has only its history file](bug-voter-with-only-a-history-file.md)
- [Writes lost after store recovery](bug-writes-lost-after-store-recovery.md)
- [Zeros in both copies of a row, or in a catalog, reach the standbys](bug-zeros-in-both-copies-spread.md)
- [The leader reports a row on a page of zeros as absent](bug-zeros-read-as-absent-rows.md)
- [Zeros reach the standbys through a repair or a rewrite](bug-zeros-spread-under-a-lock.md)
