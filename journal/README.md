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
| [111](111-ask-every-store-and-name-the-founding.md) | Recover only with every store, and let a cluster's name fix where it is founded |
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
