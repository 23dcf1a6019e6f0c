# The journal

One entry for each key decision: the problem and how we knew, the options with their numbers, the choice, what failed, and what
we guessed wrong. The entries are history; [docs/](../docs/architecture.md) describes today. They are grouped by subject here, and
there is no 019: that number was skipped.

| | Shape |
| --- | --- |
| [001](001-shard-by-labels-without-the-name.md) | Shard by a hash of the labels, without the name |
| [004](004-the-baseline.md) | Measure everything against a whole, slow first version |
| [051](051-measure-every-shape-on-the-same-data.md) | Measure every shape of query, with all subjects holding the same untidy data |
| [052](052-lay-packages-out-by-role.md) | Lay the packages out by role, and return what a cached value rests on |
| [017](017-stateless-dataset-and-batched-oracle.md) | Generate samples without state, and judge answers by Prometheus's engine in batches |

| | Keeping samples |
| --- | --- |
| [002](002-one-raft-group-a-shard.md) | One Raft group a shard, one log a store, and a safe time for reads |
| [003](003-seal-waits-for-every-shard.md) | The seal waits for every shard, and catches up gradually |
| [009](009-ask-both-peers.md) | A replica that starts asks both peers how far it had got |
| [013](013-pace-writes-by-batches.md) | Pace writes by batches, and give a triple one leader |
| [080](080-name-a-series-by-its-digest.md) | Name a series by its digest, and gather a leader's proposals |
| [081](081-divide-sample-time-among-ha-senders.md) | Divide sample time among an HA group's senders |
| [095](095-elect-a-sender-for-each-series.md) | Elect an HA sender for each series, in its shard |
| [096](096-list-ha-senders-on-query-nodes.md) | List HA senders on the query nodes, and know a sender by its requests |
| [113](113-trust-an-interval-only-between-senders-that-keep-to-it.md) | Trust an interval only between HA senders that keep to it, and hold a standby's stale marker |
| [022](022-depose-a-leader-that-limps.md) | Depose a leader that limps, and test the checker with planted bugs |
| [128](128-sweep-with-fresh-seeds.md) | Sweep with fresh seeds: the runs of the fault checker from before the fixes |
| [023](023-hedge-writes-and-give-way-sooner.md) | Hedge writes, and have a leader on bad links give way sooner |
| [024](024-ask-the-kernel-who-is-slow.md) | Ask the kernel whether the link or the process is slow |
| [025](025-fence-late-copies-and-leavers.md) | Fence late copies of a batch, and replicas that were dropped unawares |
| [029](029-remember-leavers-in-the-roster.md) | Keep a dropped replica in the roster until it says that it has stopped |
| [032](032-stop-on-the-evidence-of-a-commit.md) | Stop for two bad disks on the evidence of a commit |
| [036](036-ask-every-voter.md) | A voter that starts asks every other, even of four |
| [037](037-repair-the-disk-then-run-plain-raft.md) | Repair the disk first, then run plain Raft; and make a silent voter a learner |
| [038](038-keep-the-member-id-across-disks.md) | A store keeps its member id, whatever its disk |
| [039](039-search-every-placement-of-faults.md) | Search every placement of a few faults, over the real core |
| [091](091-fork-only-with-every-quorum.md) | Begin a new history only with a store of every quorum |
| [092](092-let-the-log-join-before-the-samples.md) | Copy entries one way and files one way, and let one of two voters join before its samples arrive |
| [093](093-ask-every-store-before-a-rollback.md) | Ask every store before a rollback, and order forks by time |
| [111](111-ask-every-store-and-name-the-founding.md) | Recover only with every store, and let a cluster's name fix where it is founded (the second is undone: see H3) |
| [112](112-keep-two-histories-apart.md) | Keep two histories apart, unless one has provably ended |
| [040](040-archive-what-a-replica-lacks.md) | Archive the entries that an absent replica lacks, and let it pull them |
| [041](041-copy-a-snapshot-file-by-file.md) | Copy a snapshot file by file, and keep the copy's state in its folder |
| [042](042-report-a-seal-late-and-bound-it.md) | Report a seal only when every query node must respect it |
| [043](043-give-each-shard-a-clock.md) | Give each shard a clock that runs on monotonic time |
| [044](044-let-shard-0-decide-the-settings.md) | Let shard 0 decide the settings, and the feed spread them |
| [045](045-hide-now-and-delete-a-day-later.md) | Hide expired samples at once, and delete them a day later |
| [046](046-give-a-runaway-a-share-of-the-room.md) | Limit active series, and give a job or a metric a share of the room that is left |
| [047](047-reserve-before-allocating.md) | Reserve before allocating, and keep what grows with a shard's series in files |
| [117](117-hold-the-memory-limit-on-a-busy-machine.md) | Reserve a query's nesting, and collect before promised memory passes the limit |
| [049](049-require-credentials-and-check-what-peers-send.md) | Require credentials off loopback, and check what peers send |
| [102](102-bound-what-one-write-can-cost.md) | Keep out-of-order samples in a B-tree, and count a large write before keeping it |
| [104](104-give-way-to-a-quicker-disk.md) | Hand the lead to a much quicker disk, and lend seal bounds between query nodes |

| | Being right |
| --- | --- |
| [005](005-sum-exactly.md) | Sum exactly, so that order cannot reach the result |
| [006](006-one-operator-at-a-time.md) | Plan and evaluate one operator at a time, and doubt instead of proving |
| [007](007-let-prometheus-judge.md) | Let Prometheus judge, and ask it again when it disagrees |
| [053](053-judge-on-prometheus-storage.md) | Give the fuzzer's judge Prometheus's own storage, and its cluster the real cache |
| [100](100-fuzz-whole-numbers-and-version-the-evaluator.md) | Fuzz worlds in which nothing is excused, and keep no value from another evaluator |
| [115](115-end-hints-at-blocks-and-refuse-what-never-fits.md) | End reset hints where Prometheus's blocks end, and refuse for good a write that no wait would help |
| [101](101-put-back-three-weakened-tests.md) | Put back three weakened tests, and mend what they had shown |
| [021](021-plant-hooks-in-whole-trees.md) | Plant hooks in the trees that the engine gets whole, and raise every rival annotation |
| [056](056-guess-that-one-to-one-matches-share-a-shard.md) | Guess that series which match one to one share a shard, and check it |
| [106](106-front-code-and-compress-a-build-side.md) | Front-code and compress a build side, and price the join |

| | Scanning |
| --- | --- |
| [010](010-series-major-runs-of-bit-planes.md) | Store each series as seekable runs, with differences in bit planes |
| [011](011-fused-kernels-and-a-memo.md) | Fuse scan, function and aggregate, and remember the newest steps of each series |
| [055](055-run-every-operator-over-small-batches-of-rows.md) | Run every operator over small batches of rows, at both ends; delete the fused scan and the memo |
| [012](012-short-raw-head-and-mapped-index.md) | Keep the head short and raw, and the index in files |
| [028](028-avx2-twins.md) | Give the sweep and the extrapolation AVX2 twins |
| [064](064-keep-histograms-as-heights-above-lines.md) | Keep native histograms in runs without resets, as heights above short lines |
| [065](065-leave-rare-histogram-windows-to-prometheus.md) | Give native histograms kernels for the windows that raise nothing, and leave the rest to Prometheus's functions |
| [066](066-add-a-span-as-a-row.md) | Keep the buckets of a sum side by side, and add a span as a row of floats |
| [060](060-fold-short-windows-and-slide-long-ones.md) | Fold short windows eight at once, and slide long ones from a pivot |
| [063](063-slide-only-where-nothing-magnifies.md) | Slide a long window only where no operator above it can magnify the error |
| [125](125-read-levels-and-mend-plain-go.md) | Read a series that seldom changes as levels, and give plain Go better algorithms |
| [061](061-locate-then-fetch.md) | Locate all edges of a run, then fetch their values or decode between them |
| [062](062-give-an-odd-value-its-own-run.md) | Give an odd value a run of its own, and leave untidy times as they are |
| [067](067-read-few-steps-across-series.md) | Read a few steps across series, and not along each |
| [122](122-read-a-run-of-steps-in-one-pass.md) | Read a short run of steps in one pass over a batch |
| [068](068-keep-a-metric-together.md) | Keep a metric's series together, and read ahead exactly |
| [118](118-keep-a-table-of-cells-beside-the-chunks.md) | Keep the samples around every fifth minute in a table beside the chunks |
| [069](069-let-blocks-say-who-is-alive.md) | Let the blocks say which series are alive, and send look-ups sorted |
| [070](070-halve-the-slot.md) | Halve the head's slot |
| [089](089-merge-short-blocks-sooner.md) | Merge short blocks sooner; where the bytes of `standin` go |

| | Under load |
| --- | --- |
| [008](008-hedge-on-silence.md) | Hedge on silence, and take the hedge back |
| [014](014-shuffle-in-stateless-pieces.md) | Shuffle in stateless pieces, on the query nodes |
| [015](015-trust-first-then-estimate.md) | Send every fragment on trust, and estimate only those that turn out large |
| [016](016-cache-steps-until-a-write-touches-them.md) | Cache steps until a write touches them |
| [085](085-keep-the-cache-on-disk-with-its-timestamps.md) | Keep the cache on disk with its timestamps, and let the feed judge it |
| [086](086-ask-the-owner-for-gaps.md) | Ask a query's owner for the missing steps only, and stop widening gaps |
| [087](087-bound-a-sliding-look-up.md) | Answer a sliding look-up from two rounded windows that agree |
| [018](018-huffman-only-responses.md) | Write JSON from dense rows, and compress it with Huffman codes alone |
| [026](026-one-queue-for-heavy-scans.md) | Queue heavy scans in one place, the most awaited first |
| [027](027-keep-what-is-settled.md) | Keep the partial of the series that are not late, and send a large fragment once |
| [030](030-let-a-late-gap-repeat.md) | Let a late sender's gap repeat, and give each stretch of steps its own basis |
| [031](031-ask-for-a-barrier-first.md) | A strong read asks for a barrier before it takes a place in any queue |
| [033](033-mark-strong-reads.md) | A strong read needs a quorum once, and gets a mark for each shard |
| [035](035-let-short-scans-take-turns.md) | Let the short scans of a rollover take turns |
| [034](034-try-a-long-range-as-a-light-one.md) | Try a long range as a light fragment first, and spread the work that fell on one machine |
| [071](071-price-a-fragment-on-the-store.md) | Price a fragment on the store, in CPU time, and send it once |
| [072](072-one-fair-queue-on-each-store.md) | Keep one fair queue, on each store |
| [073](073-rest-when-the-kernel-keeps-threads-waiting.md) | Let expensive work rest when the kernel keeps threads waiting |
| [074](074-share-a-pass-only-for-equal-rows.md) | Share a pass only among scans that make the same rows |
| [090](090-the-stand-in-does-not-yet-start-from-cold.md) | Leave the rests as they are until the stand-in starts from cold |
| [108](108-admit-work-on-the-query-node.md) | Admit work on the query node, by a window that the stores' delay opens and closes |
| [109](109-let-a-computation-outlive-its-clients.md) | Let a computation outlive its clients, and a late sample take 20 s to show |
| [123](123-read-only-the-late-series-again.md) | Name a late sender's labels in the feed, and read only its series again |
| [124](124-compute-no-step-twice.md) | Compute no step twice, and a popular panel's next step a second early |
| [110](110-keep-a-stores-queue-short-and-dull.md) | Give each class of read a fixed share of a store, and keep the rests |
| [116](116-let-a-surge-end-with-its-cause.md) | Let a surge end with its cause, and let admission learn of memory |
| [127](127-batch-each-class-apart.md) | Batch each class apart, and let a fragment follow its twin |
| [105](105-measure-overload-as-bursts.md) | Measure overload as bursts on top of the mix, and compare builds only in turn |
| [057](057-add-a-worker-only-if-it-is-worth-its-partial.md) | Add a worker only if it is worth its partial, and let a store's heap grow between collections |
| [020](020-bottlenecks-in-order.md) | The main benchmark's bottlenecks, in the order met |
| [076](076-batch-jobs-and-run-tiny-ones-at-once.md) | Batch small jobs in one place, and run tiny fragments where they arrive |
| [120](120-keep-selections-as-compact-records.md) | Keep selections as compact records, and price a small scan from one series |
| [077](077-frames-on-plain-tcp.md) | Keep our own frames, and put them on plain TCP |
| [078](078-one-account-of-a-peers-health.md) | Keep one account of a peer's health |
| [079](079-let-an-idle-store-sleep.md) | Answer polls at once, and give crowded stores timer slack |

| | Around the engine |
| --- | --- |
| [084](084-resume-rules-by-replay.md) | Evaluate rules on the query nodes, and take over a group by replaying it |
| [097](097-let-rules-wait-for-the-backlog.md) | Let rules wait for the senders' backlog after an outage, and then catch up |
| [098](098-hand-a-group-over-by-its-progress.md) | Hand a group over by its progress, and run its rules ourselves |
| [107](107-remember-where-a-tenures-samples-are.md) | Remember where a tenure's samples are, and other mends from a second attack on HA pairs and rules |
| [114](114-compare-each-sender-with-itself.md) | See a backlog by comparing each sender with itself, and let one node speak for a group |
| [126](126-fuse-rules-that-differ-in-one-matcher.md) | Fuse the aggregations of rules that differ in one matcher, in ticks of 4 s |
| [088](088-back-up-files-and-restore-an-old-disk.md) | Back up a replica's own files, and restore them as an old disk |
| [103](103-refuse-every-origin-and-open-the-probes.md) | Refuse every request with an Origin outside the routes that read, and answer probes without a password |

## Bugs

One file each: how it showed, its cause, the fix, its test and its cost. Those with one letter were found by a review of `b2dd656`, and the others while
those were mended. The open ones are the README's [known issues](../README.md#known-issues).

| | |
| --- | --- |
| Disks | [D1](bug-D1-verify-what-a-lookup-reads.md) [D2](bug-D2-each-read-verifies-its-sectors.md) [D3](bug-D3-blocks-are-mapped-on-demand.md) [D4](bug-D4-init-refuses-leftover-shards.md) [D5](bug-D5-a-failed-read-keeps-the-log.md) [D6](bug-D6-the-deletion-floor-moves-back.md) [D7](bug-D7-an-unreadable-page-fails-the-read.md) [D8](bug-D8-a-retried-entry-stores-the-same.md) [D9](bug-D9-an-unreadable-log-is-set-aside.md) [D10](bug-D10-a-patrol-watches-the-folder.md) [D11](bug-D11-a-failing-checkpoint-is-a-problem.md) [D12](bug-D12-a-damaged-replica-tries-its-own-files-again.md) [D13](bug-D13-tables-by-id-have-two-levels.md) [DT1](bug-DT1-a-digest-proves-its-file-too.md) [DU1](bug-DU1-a-merge-takes-no-series-of-another-file.md) [DU2](bug-DU2-a-reload-takes-no-other-shards-folder.md) [DU3](bug-DU3-another-clusters-folder-is-set-aside.md) [DV1](bug-DV1-a-file-is-sound-only-under-its-name.md) [DV2](bug-DV2-a-failed-sync-is-not-believed-later.md) [DV3](bug-DV3-a-saved-topology-lasts.md) [DV4](bug-DV4-another-shards-folder-is-set-aside.md) [DX1](bug-DX1-merges-of-the-index-are-bounded.md) [DX2](bug-DX2-a-backup-verifies-a-file-at-both-ends.md) [DX3](bug-DX3-two-changes-within-one-read.md) [DX4](bug-DX4-a-reload-that-is-cut-short.md) [DX5](bug-DX5-giving-way-without-a-file.md) [DX6](bug-DX6-a-damaged-log-is-set-aside.md) [DX7](bug-DX7-a-start-finishes-a-wipe.md) [DX8](bug-DX8-a-flush-opens-few-files.md) [DX9](bug-DX9-working-files-are-checked.md) [DX10](bug-DX10-no-entry-after-damage.md) [DX11](bug-DX11-borrowed-rows-are-verified.md) [DY1](bug-DY1-an-old-damaged-folder.md) [DZ1](bug-DZ1-a-readers-copies-are-reserved.md) [DZ2](bug-DZ2-a-month-of-a-gauge-is-ordinary.md) [DZ3](bug-DZ3-counting-series-reads-no-other-labels.md) [DZ4](bug-DZ4-a-backup-verifies-what-it-keeps.md) [DZ5](bug-DZ5-a-block-without-statistics.md) |
| Histories, clocks and backups | [H1](bug-H1-settings-come-from-the-deciding-shard.md) [H2](bug-H2-histories-have-no-rank.md) [H3](bug-H3-init-asks-every-store.md) [H4](bug-H4-init-refuses-leftover-shards.md) [H5](bug-H5-delete-backups-only-when-alone.md) [H6](bug-H6-name-a-backup-after-the-last.md) [H7](bug-H7-distrust-a-monotonic-leap.md) [H8](bug-H8-expire-by-the-earlier-clock.md) [H9](bug-H9-let-query-nodes-bear-witness-to-the-time.md) [H10](bug-H10-confirm-no-future-time.md) [H11](bug-H11-a-recovery-always-ends.md) [H12](bug-H12-one-bound-of-retention.md) [H13](bug-H13-count-the-time-of-a-suspend.md) [H14](bug-H14-reckon-with-unknown-query-nodes.md) [H15](bug-H15-a-restore-reads-no-clock.md) [H16](bug-H16-a-fork-acknowledges-nothing.md) [H17](bug-H17-no-clock-dates-a-fork.md) [H18](bug-H18-recover-hears-every-store.md) [H19](bug-H19-remember-what-two-old-disks-lack.md) [H20](bug-H20-keep-the-time-on-query-nodes.md) [H21](bug-H21-go-by-the-shards-own-stores.md) [H22](bug-H22-a-disk-cannot-prove-that-it-is-the-latest.md) [HR1](bug-HR1-a-memory-of-an-undone-rollback.md) [HS1](bug-HS1-a-memory-is-later-than-its-ancestors.md) [HS2](bug-HS2-memories-of-sibling-histories.md) [HT1](bug-HT1-two-memories-that-have-parted.md) [HT2](bug-HT2-a-stale-memory-stops-a-new-node.md) [HU1](bug-HU1-a-held-report-is-still-awaited.md) [HU2](bug-HU2-a-node-goes-on-asking.md) [HV1](bug-HV1-a-node-that-was-away-asks-the-others.md) [HX1](bug-HX1-a-store-that-was-left-needs-a-witness.md) [HX2](bug-HX2-mark-the-founders.md) [HX3](bug-HX3-a-read-names-its-histories.md) [HX4](bug-HX4-two-disks-outvote-no-third.md) [HX5](bug-HX5-a-copy-names-its-history.md) [HX6](bug-HX6-the-way-back-to-a-copy.md) [HX7](bug-HX7-two-quick-moves-are-no-revival.md) [HX8](bug-HX8-dropped-entries-stay-dropped.md) [HZ1](bug-HZ1-only-three-stores-undo-a-fork.md) [HZ2](bug-HZ2-eras-have-an-order.md) [HZ3](bug-HZ3-log-a-refused-shard.md) [HZ4](bug-HZ4-two-folders-of-an-abandoned-history.md) |
| Security and commands | [S1](bug-S1-an-offer-outlasts-its-reads.md) [S2](bug-S2-keep-the-last-good-web-config.md) [S3](bug-S3-refuse-field-numbers-that-wrap.md) [S4](bug-S4-strangers-have-deadlines.md) [S5](bug-S5-a-query-nodes-key-deletes-nothing.md) [S6](bug-S6-a-rollback-keeps-its-settings.md) [S7](bug-S7-take-only-plain-file-names.md) [S8](bug-S8-believe-only-a-query-nodes-reply.md) [S9](bug-S9-skip-only-what-can-never-be-stored.md) [S10](bug-S10-tie-an-imports-progress-to-the-history.md) [S11](bug-S11-empty-buckets-are-no-conflict.md) [S12](bug-S12-status-sees-links-and-query-nodes.md) [S13](bug-S13-restore-into-the-stores-folder.md) [S14](bug-S14-count-every-element-of-a-json-list.md) [S15](bug-S15-bound-the-handshakes.md) [S16](bug-S16-a-folder-without-identity-is-set-aside.md) [S17](bug-S17-every-write-has-a-deadline.md) [S18](bug-S18-guesses-delay-no-known-user.md) [S19](bug-S19-count-damage-wherever-it-is-found.md) [S20](bug-S20-a-store-that-lies.md) |
| HA pairs and writes | [I1](bug-I1-a-standby-starts-no-series.md) [I2](bug-I2-rank-the-senders.md) [I3](bug-I3-tenures-cost-no-series.md) [I4](bug-I4-a-standbys-marker-is-held.md) [I5](bug-I5-share-elections-by-job.md) [I6](bug-I6-a-stray-time-costs-one-point.md) [I7](bug-I7-refuse-bad-points-first.md) [I8](bug-I8-import-stops-at-a-limit.md) [I9](bug-I9-idle-by-the-seals-clock.md) [I10](bug-I10-hold-the-seal-after-an-outage.md) [I11](bug-I11-one-path-for-a-new-election.md) [I12](bug-I12-merge-tenures.md) [I13](bug-I13-ask-the-target-for-the-interval.md) [I14](bug-I14-a-lagging-sender-that-dies.md) [I15](bug-I15-what-labels-and-times-cannot-tell.md) [I16](bug-I16-a-gap-as-long-as-a-scrape.md) [IM1](bug-IM1-charge-what-a-wait-takes.md) [IM2](bug-IM2-one-long-step-of-three-senders.md) [IN1](bug-IN1-a-job-that-moves-to-the-standby.md) [IN2](bug-IN2-a-quick-job-unsettled-a-slow-one.md) [IP1](bug-IP1-two-senders-waited-for-each-other.md) [IP2](bug-IP2-a-brief-series-in-a-handover.md) [IU1](bug-IU1-a-wait-learns-from-each-sender.md) [IV1](bug-IV1-an-import-beside-another-ha-sender.md) [IX1](bug-IX1-lone-samples.md) [IX2](bug-IX2-the-first-marker-ends-a-series.md) [IX3](bug-IX3-grace-comes-back.md) [IX4](bug-IX4-what-only-the-standby-saw.md) [IX5](bug-IX5-a-wait-goes-by-its-own-steps.md) [IX6](bug-IX6-renew-a-wait-only-for-the-elected.md) [IX7](bug-IX7-twins-lapse.md) [IX8](bug-IX8-five-senders.md) [IX9](bug-IX9-a-short-stall-gets-a-short-hold.md) [IX10](bug-IX10-give-up-last-what-a-backlog-needs.md) [IX11](bug-IX11-a-wait-that-is-spent.md) [IX12](bug-IX12-no-hold-in-the-shortest-window.md) [IX13](bug-IX13-a-request-is-judged-whole.md) |
| Reads and the cache | [Q1](bug-Q1-a-read-is-void-if-the-contents-were-replaced.md) [Q2](bug-Q2-reserve-a-refresh.md) [Q3](bug-Q3-hedge-a-store-whose-reads-hang.md) [Q4](bug-Q4-recall-a-hedge-only-once.md) [Q5](bug-Q5-name-a-log-by-its-eras.md) [Q6](bug-Q6-send-a-job-again-by-the-newest-view.md) [Q7](bug-Q7-read-all-shards-by-one-bound.md) [Q8](bug-Q8-entries-own-their-rows.md) [Q9](bug-Q9-parts-of-one-age.md) [Q10](bug-Q10-a-request-does-not-wait-for-itself.md) [Q11](bug-Q11-a-rule-has-a-place-of-its-own.md) [Q12](bug-Q12-two-slow-queries-are-no-overload.md) [Q13](bug-Q13-recover-breaks-the-timeline.md) [Q14](bug-Q14-demand-what-the-node-has-heard.md) [Q15](bug-Q15-a-lagging-replica-reads-by-the-new-retention.md) [Q16](bug-Q16-wait-for-a-read-index.md) [Q17](bug-Q17-refuse-another-evaluator.md) [Q18](bug-Q18-a-lone-replica-cannot-know-a-seal.md) [QM1](bug-QM1-every-query-that-reads-twice-is-checked.md) [QM2](bug-QM2-a-failed-try-fails-the-query.md) [QN1](bug-QN1-a-sum-warns-in-its-own-order.md) [QU1](bug-QU1-a-second-try-needs-room-in-its-budgets.md) [QU2](bug-QU2-reset-hints-around-1970.md) [QU3](bug-QU3-frames-of-a-long-series.md) [QV1](bug-QV1-an-operand-fails-before-a-bad-k.md) [QX1](bug-QX1-no-hedge-to-another-history.md) [QX2](bug-QX2-a-ratio-in-a-subquery.md) [QZ1](bug-QZ1-a-straggler-holds-reads-up.md) [QZ2](bug-QZ2-a-round-hears-every-replica.md) [QZ3](bug-QZ3-readers-take-turns-beside-a-busy-owner.md) [QZ4](bug-QZ4-what-catching-up-may-cost.md) |
| PromQL | [E1](bug-E1-refuse-a-zero-threshold-of-nan.md) [E2](bug-E2-no-trim-between-scalars.md) [E3](bug-E3-a-nan-is-never-absent.md) [E4](bug-E4-ties-follow-the-querys-order.md) [E5](bug-E5-replay-a-mean-of-a-few-values.md) [E6](bug-E6-key-a-joins-evidence-by-hashed-labels.md) [E7](bug-E7-operators-stop-with-their-context.md) [E8](bug-E8-the-engine-stops-between-windows.md) [E9](bug-E9-label-replace-can-be-stopped.md) [E10](bug-E10-merge-sorted-label-names.md) [E11](bug-E11-bound-what-planning-prints.md) [E12](bug-E12-step-and-range-see-nanoseconds.md) [E13](bug-E13-fills-travel-as-bits.md) [E14](bug-E14-no-matchers-select-nothing.md) [E15](bug-E15-absent-over-time-of-restored-names.md) [E16](bug-E16-report-the-innermost-error.md) [E17](bug-E17-label-lists-travel-apart.md) [E18](bug-E18-any-limit-fits-a-lookup.md) [E19](bug-E19-refuse-a-negative-zero-threshold.md) [E20](bug-E20-refuse-buckets-beyond-any-float.md) [E21](bug-E21-a-panic-is-no-lost-shard.md) [EX1](bug-EX1-keep-what-a-sender-says-of-resets.md) [EX2](bug-EX2-bound-the-making-of-a-matcher.md) [EX3](bug-EX3-sort-a-window-that-has-moved-far.md) [EX4](bug-EX4-every-kernel-can-be-stopped.md) [EX5](bug-EX5-groups-keep-their-order-in-the-engine.md) [EX6](bug-EX6-ties-over-limit-ratio.md) [EX7](bug-EX7-a-subquery-of-one-step-in-the-engine.md) |
| Rules | [R1](bug-R1-bound-a-templates-text.md) [R2](bug-R2-release-a-templates-queries.md) [R3](bug-R3-store-a-groups-state.md) [R4](bug-R4-go-on-once-a-sender-is-current.md) [R5](bug-R5-store-an-alerts-labels.md) [R6](bug-R6-a-namesake-silences-nobody.md) [R7](bug-R7-a-slow-group-is-no-takeover.md) [R8](bug-R8-a-node-that-wakes-is-silent.md) [R9](bug-R9-templates-do-not-linger.md) [R10](bug-R10-no-replay-of-keep-firing.md) [R11](bug-R11-compare-sample-times.md) [R12](bug-R12-state-has-no-offset.md) [R13](bug-R13-over-the-limit-changes-nothing.md) [R14](bug-R14-adopt-no-namesakes-alert.md) [R15](bug-R15-size-the-queue-by-memory.md) [R16](bug-R16-compare-a-sender-with-itself.md) [R17](bug-R17-the-heir-holds-a-copy.md) [R18](bug-R18-take-back-what-was-repeated.md) [R19](bug-R19-catch-up-while-gaining.md) [R20](bug-R20-templates-wait-for-earlier-rules.md) [R21](bug-R21-compare-contents.md) [RM1](bug-RM1-a-change-goes-before-the-next-evaluation.md) [RN1](bug-RN1-one-failed-read-cost-a-group-its-stop.md) [RN2](bug-RN2-an-unedited-alert-without-its-definition.md) [RN3](bug-RN3-definitions-that-time-out-hold-up-a-group.md) [RR1](bug-RR1-compare-alerts-with-rules-of-their-name.md) [RS1](bug-RS1-an-alert-that-is-edited-during-a-stop.md) [RT1](bug-RT1-for-counts-from-when-a-group-is-added.md) [RT2](bug-RT2-a-renamed-slow-group-before-its-first-run.md) [RT3](bug-RT3-a-rule-that-is-added-during-a-stop.md) [RT4](bug-RT4-a-moved-alert-with-other-labels.md) [RU1](bug-RU1-an-added-group-leaves-no-hole.md) [RU2](bug-RU2-templates-see-what-was-waited-for.md) [RV1](bug-RV1-a-reader-sees-what-it-waited-for.md) [RV2](bug-RV2-an-error-stops-the-filling.md) [RV3](bug-RV3-find-a-hole-in-the-marks.md) [RV4](bug-RV4-wait-for-the-result-that-ends-a-hole.md) [RV5](bug-RV5-short-holes-are-filled-too.md) [RV6](bug-RV6-a-group-that-is-far-behind-waits.md) [RV7](bug-RV7-one-of-two-groups-goes-first.md) [RV8](bug-RV8-stop-waiting-for-a-slow-group.md) [RW1](bug-RW1-fill-only-what-is-repeatable.md) [RW2](bug-RW2-fill-with-the-same-rules.md) [RW3](bug-RW3-fill-in-batches.md) [RW4](bug-RW4-end-a-series-before-filling-it.md) [RW5](bug-RW5-groups-that-read-each-other-stay-late.md) [RX1](bug-RX1-the-heir-hears-first.md) [RX2](bug-RX2-a-state-that-lies-ahead.md) [RX3](bug-RX3-room-for-the-state-of-rules.md) [RX4](bug-RX4-repeats-do-not-pile-up.md) [RX5](bug-RX5-rules-wait-out-a-correction-backwards.md) [RX6](bug-RX6-bubbles-take-turns.md) [RX7](bug-RX7-a-rule-learns-of-a-conflict.md) [RX8](bug-RX8-a-pause-leaves-no-hole.md) [RY1](bug-RY1-stamps-stay-ahead.md) [RY2](bug-RY2-who-makes-an-evaluation-tells.md) [RY3](bug-RY3-a-marker-waits-for-the-targets-interval.md) [RZ1](bug-RZ1-samples-ahead-make-a-rule-wait.md) [RZ2](bug-RZ2-each-jump-must-be-borne-out.md) [RZ3](bug-RZ3-readers-leave-a-hole-out-too.md) [RZ4](bug-RZ4-a-former-heir-drops-its-copy.md) [RZ5](bug-RZ5-an-outage-of-8-s-is-one-too.md) |
| Bounds | [B1](bug-B1-join-takes-an-account.md) [B2](bug-B2-bound-groups-times-instructions.md) [B3](bug-B3-stores-reserve-before-they-copy.md) [B4](bug-B4-a-read-gives-way-to-writes.md) [B5](bug-B5-selections-stop-with-their-context.md) [B6](bug-B6-target-info-is-reserved.md) [B7](bug-B7-slow-bodies-give-way.md) [B8](bug-B8-replies-share-a-sixteenth.md) [B9](bug-B9-range-queries-leave-room.md) [B10](bug-B10-repeat-takes-an-account.md) [B11](bug-B11-count-the-engines-series.md) [B12](bug-B12-flush-inside-a-label.md) [B13](bug-B13-bound-parsing-and-planning.md) [B14](bug-B14-one-match-can-be-stopped.md) [B15](bug-B15-work-that-nobody-waits-for-goes-last.md) [B16](bug-B16-a-cold-cache-waits-no-longer.md) [B17](bug-B17-wait-for-the-stores-memory.md) [B18](bug-B18-an-incident-costs-other-users-panels.md) [B19](bug-B19-a-cold-cache-fails-requests.md) [B20](bug-B20-a-mild-surge-is-answered-late.md) [B21](bug-B21-a-slice-ends-with-its-query.md) [B22](bug-B22-count-the-translators-garbage.md) [BM1](bug-BM1-light-reads-refused-for-nothing.md) [BM2](bug-BM2-brief-histograms-priced-at-every-step.md) [BM3](bug-BM3-light-reads-gave-way-to-overruns.md) [BN1](bug-BN1-a-stopping-node-leaves-its-cache-alone.md) [BP1](bug-BP1-reads-kept-a-rule-file-out.md) [BP2](bug-BP2-a-refused-file-was-parsed-each-second.md) [BP3](bug-BP3-a-refusal-held-up-raft.md) [BQ1](bug-BQ1-raw-samples-priced-for-the-whole-window.md) [BQ2](bug-BQ2-brief-histograms-that-every-step-sees.md) [BQ3](bug-BQ3-rules-outlive-an-unreadable-folder.md) [BQ4](bug-BQ4-no-empty-copy-for-each-try.md) [BQ5](bug-BQ5-rare-heavy-queries-refused-late.md) [BR1](bug-BR1-info-looks-at-every-step.md) [BS1](bug-BS1-vanished-rule-files-ran-on.md) [BS2](bug-BS2-reads-gave-way-for-ever.md) [BS3](bug-BS3-a-large-rule-file-waits-for-reads.md) [BU1](bug-BU1-what-a-template-holds.md) [BU2](bug-BU2-a-negative-offset.md) [BU3](bug-BU3-an-overload-is-no-pause.md) [BU4](bug-BU4-rule-files-are-not-reserved.md) [BV1](bug-BV1-decoding-a-write-is-bounded.md) [BV2](bug-BV2-remote-read-reserves-its-labels.md) [BV3](bug-BV3-no-session-is-resumed.md) [BV4](bug-BV4-a-pause-is-no-overload.md) [BV5](bug-BV5-a-template-is-stopped-before-it-prints.md) [BV6](bug-BV6-a-templates-expression-cannot-be-stopped.md) [BV7](bug-BV7-a-peers-smaller-calls-are-not-reserved.md) [BV8](bug-BV8-a-node-waits-for-its-cache-to-be-written.md) [BX1](bug-BX1-a-full-node-cannot-judge-a-message.md) [BX2](bug-BX2-a-waiting-write-takes-no-reused-arrays.md) [BX3](bug-BX3-certificates-must-be-in-the-topology.md) [BX4](bug-BX4-a-short-match-can-be-slow.md) [BX5](bug-BX5-what-compiling-keeps.md) [BX6](bug-BX6-json-that-the-library-misreads.md) [BX7](bug-BX7-reads-give-way-to-a-large-write.md) [BX8](bug-BX8-a-rule-is-printed-a-few-times.md) [BY1](bug-BY1-dropped-labels-keep-their-memory.md) [BY2](bug-BY2-revived-work-has-its-own-time.md) [BY3](bug-BY3-encoding-stops-with-its-client.md) [BY4](bug-BY4-a-join-in-the-engine-copies-a-histogram.md) [BY5](bug-BY5-kernels-take-smaller-pieces.md) [BY6](bug-BY6-empty-windows-in-the-engine.md) [BY7](bug-BY7-a-reply-that-can-never-fit.md) |
| Availability and admission | [A1](bug-A1-never-demote-a-voter-that-a-peer-hears.md) [A2](bug-A2-a-stuck-loop-does-not-lead.md) [A3](bug-A3-give-a-read-index-a-real-deadline.md) [A4](bug-A4-demote-a-silent-voter-before-stopping.md) [A5](bug-A5-a-power-cut-and-a-store-that-stays-away.md) [A6](bug-A6-two-voters-need-both.md) [A7](bug-A7-a-lone-replica-answers-for-30-s.md) [A8](bug-A8-a-429-waits-for-the-next-reports.md) [A9](bug-A9-depose-a-leader-that-is-held-up.md) [A10](bug-A10-two-slow-turns-suffice.md) [A11](bug-A11-a-lossy-zone-once-held-a-write.md) [A12](bug-A12-already-mended.md) [AM1](bug-AM1-late-polls-deposed-leaders.md) [AM2](bug-AM2-two-clogged-links.md) [AN1](bug-AN1-dead-links-of-writes-were-found-late.md) [AR1](bug-AR1-a-zone-with-a-slow-uplink.md) [AS1](bug-AS1-receipts-wait-behind-reads.md) [AT1](bug-AT1-all-links-clogged.md) [AV1](bug-AV1-a-clogged-link-held-writes.md) [AV2](bug-AV2-a-clogged-link-between-query-nodes.md) [AV3](bug-AV3-an-owner-with-clogged-links.md) [AV4](bug-AV4-an-owner-refuses-for-its-own-links.md) [AW1](bug-AW1-a-revival-that-the-machine-has-not-seen.md) [AW2](bug-AW2-no-wait-for-a-slow-disk-on-a-broken-link.md) [AW3](bug-AW3-a-removed-query-node-is-no-witness.md) [AW4](bug-AW4-a-store-that-stuttered-before-it-led.md) [AW5](bug-AW5-a-damaged-last-replica.md) [AX1](bug-AX1-a-short-timeout-in-an-overload-is-a-429.md) [AX2](bug-AX2-timeouts-near-the-top-rate.md) [AX3](bug-AX3-memory-is-no-sign-of-busy-stores.md) [AX4](bug-AX4-charge-overdue-hedges-for-what-they-waste.md) [AX5](bug-AX5-dropped-work-refuses-nobody.md) [AY1](bug-AY1-a-hang-up-forgets-its-ping.md) [AY2](bug-AY2-the-checker-fails-its-own-read.md) [AZ1](bug-AZ1-the-lead-itself-may-be-the-burden.md) [AZ2](bug-AZ2-a-failed-election-is-soon-repeated.md) [AZ3](bug-AZ3-refusals-beside-a-stuck-store.md) |
| Found by the check of the promises | [CM1](bug-CM1-read-the-topology-again.md) [CM2](bug-CM2-open-a-new-shard-again.md) [CV1](bug-CV1-remote-read-tells-the-seal.md) [CV2](bug-CV2-a-hidden-leader-hands-over.md) [CV3](bug-CV3-a-clock-that-has-just-jumped.md) [CX1](bug-CX1-answer-one-heartbeat-of-many.md) [CX2](bug-CX2-recover-outlasts-the-leases.md) [CX3](bug-CX3-drop-a-segment-that-is-gone.md) [CX4](bug-CX4-stamp-by-the-checked-reading.md) [CX5](bug-CX5-one-failed-read-is-enough.md) [CX6](bug-CX6-a-query-waits-for-a-seal-that-has-leapt.md) [CX7](bug-CX7-a-leader-that-stutters-in-short-pauses.md) [CX8](bug-CX8-abandoned-panels-slow-stores-that-share-cores.md) [CX9](bug-CX9-a-long-comparison-stops-a-store.md) [CX10](bug-CX10-the-rules-fault-looks-too-soon.md) [CY1](bug-CY1-a-receipt-names-its-era.md) [CY2](bug-CY2-holders-are-read-again.md) [CY3](bug-CY3-small-stages-count-as-transfer.md) [CY4](bug-CY4-stores-tell-who-is-cut-off.md) [CY6](bug-CY6-a-shard-that-has-nothing-of-the-job.md) |
| Found in the fixes to clocks, backups and leaders | [TX1](bug-TX1-a-leader-that-limps-first-hands-on-its-log.md) [TX2](bug-TX2-a-catalogue-names-its-roots.md) [TX3](bug-TX3-keep-deletes-only-its-own.md) [TX4](bug-TX4-limping-is-judged-by-fresh-reports.md) [TX5](bug-TX5-a-very-slow-disk-beside-a-dead-store.md) |
| Replication | [GM1](bug-GM1-a-write-that-a-later-term-committed.md) [GM2](bug-GM2-a-folder-that-is-put-back-loses-its-last-write.md) [GM3](bug-GM3-a-group-or-file-name-that-is-not-utf8.md) [GN1](bug-GN1-a-move-was-taken-for-a-restart.md) [GQ1](bug-GQ1-a-repair-spread-an-unfinished-write.md) [GT1](bug-GT1-half-of-the-stores-vouched-for-a-clock.md) [GT2](bug-GT2-a-read-took-its-time-from-a-wrong-clock.md) [GT3](bug-GT3-a-restart-beside-a-slow-disk.md) [GT4](bug-GT4-the-mark-of-a-killed-restore-stayed.md) [GU1](bug-GU1-a-leader-that-slept-through-a-move.md) [GU2](bug-GU2-restore-deleted-samples.md) [GU3](bug-GU3-a-refill-that-is-cut-short.md) [GU4](bug-GU4-one-store-vouched-for-a-clock.md) [GU5](bug-GU5-a-copy-with-a-gap.md) [GU6](bug-GU6-a-full-store-that-was-long-away.md) [GV1](bug-GV1-a-log-is-given-up-only-for-a-trace.md) [GV2](bug-GV2-damaged-samples-without-a-log.md) [GV3](bug-GV3-a-deposed-leader-hides-no-loss.md) [GV4](bug-GV4-room-for-a-snapshot.md) [GV5](bug-GV5-an-unreadable-log-of-a-revived-group.md) [GV6](bug-GV6-an-era-that-has-ended.md) [GY1](bug-GY1-samples-ahead-of-the-log.md) [GY2](bug-GY2-save-before-the-log-is-dropped.md) [GY3](bug-GY3-a-follower-checks-what-it-has-committed.md) [GY4](bug-GY4-an-empty-disk-waits-for-no-lost-history.md) [GY5](bug-GY5-retire-only-beside-a-successor.md) [GY6](bug-GY6-the-last-replica-of-a-revived-group.md) [GY7](bug-GY7-an-empty-disk-gives-way-once.md) [GZ1](bug-GZ1-delete-on-a-fresh-report.md) [GZ2](bug-GZ2-samples-without-a-log-wait-for-a-successor.md) [GZ3](bug-GZ3-empty-replicas-take-the-leaders-word.md) [GZ4](bug-GZ4-chance-stalls-depose-no-leader.md) [GZ5](bug-GZ5-the-search-of-a-demotion-begins-with-one.md) |
| The memory of query nodes | [LM1](bug-LM1-keep-a-copy-that-cannot-be-read.md) [LM2](bug-LM2-stop-if-histories-cannot-be-read.md) [LY1](bug-LY1-remember-only-what-two-stores-say.md) [LY2](bug-LY2-a-query-node-keeps-state.md) [LY3](bug-LY3-replies-that-pile-up-in-a-pause.md) |
| Found in a last review | [VV1](bug-VV1-a-lagging-log-erased-a-memory.md) [VV2](bug-VV2-one-false-report-saved-as-a-rival.md) [VV3](bug-VV3-an-alerts-name-that-is-not-utf8.md) [VV4](bug-VV4-a-message-that-waited-out-a-pause.md) [VW1](bug-VW1-a-lone-fork-keeps-shared-ancestors.md) [VW2](bug-VW2-fill-from-the-same-groups.md) [VW3](bug-VW3-a-group-that-is-renamed-during-a-stop.md) [VX1](bug-VX1-a-node-that-stops-sends-its-queue.md) [VX2](bug-VX2-links-count-toward-a-request.md) [VY1](bug-VY1-remember-the-only-store-in-reach.md) [VY2](bug-VY2-the-file-of-histories-keeps-up.md) |
| Found at full size | [PW1](bug-PW1-a-silent-store-has-not-gone-back.md) [PW2](bug-PW2-a-lone-fork-keeps-earlier-ancestors.md) [PX1](bug-PX1-a-founding-left-every-store-linked-to-every-other.md) [PX2](bug-PX2-settings-were-asked-of-every-store.md) [PX3](bug-PX3-the-fixes-overload-one-machine.md) |
