# The journal

The journal says why Fanout is as it is. It is history, and [docs/](../docs/architecture.md) describes today. It has [decisions](#decisions), [essays on what the bugs taught](#what-the-bugs-taught), and notes on the [open bugs and limits](#open-bugs-and-limits).

## Decisions

Each entry has one key decision: the problem and how we knew, the options with their numbers, the choice, what failed, and what we guessed wrong. Some numbers were skipped.
Add a line here for each new entry; a test checks that.

| | Shape |
| --- | --- |
| [001](001-shard-by-labels-without-the-name.md) | Shard by a hash of the labels, without the name |
| [810](810-let-shard-0-plan-and-log-only-rows.md) | Let shard 0's leader plan the windows, and log only rows |
| [811](811-widen-by-quotas-and-review-by-sizes.md) | Widen by quotas, and review by sizes |
| [812](812-keep-the-meaning-of-limits-with-windows.md) | Keep the meaning of limits on series with windows |
| [830](830-search-the-protocol-of-placement-first.md) | Search the protocol of placement before building it |
| [831](831-guess-by-target-and-park-what-is-lost.md) | Guess a series' generation by its target, and park what is lost |
| [004](004-the-baseline.md) | Measure everything against a whole, slow first version |
| [051](051-measure-every-shape-on-the-same-data.md) | Measure every shape of query, with all subjects holding the same untidy data |
| [052](052-lay-packages-out-by-role.md) | Lay the packages out by role, and return what a cached value rests on |
| [750](750-split-ingest.md) | Give decoding, OTLP, administration and the way to leaders a package each |
| [017](017-stateless-dataset-and-batched-oracle.md) | Generate samples without state, and judge answers by Prometheus's engine in batches |
| [166](166-check-answers-by-receipts.md) | Check answers by each write's receipt |
| [167](167-time-builds-on-the-slice.md) | Time builds on the slice |
| [175](175-keep-one-set-of-figures.md) | Keep one set of figures, and the earlier runs here |
| [720](720-read-a-pair-by-stretches.md) | Read a pair by stretches, and merge by the rule only where the leader's copy is not even |
| [721](721-let-a-copys-table-carry-the-merged-one.md) | Let a copy's table carry the merged one, and let Ends watch the leader |
| [880](880-look-back-without-bound-for-a-slow-series.md) | Look back without bound for a standby's slow series |
| [881](881-read-a-pair-nearly-as-one-sender.md) | Find a pair's leader once, and prove most merges in one pass |
| [882](882-let-a-read-say-what-is-settled.md) | Let a read say how far back a sample can change it |
| [883](883-pulses-in-a-large-cluster.md) | How pulses could stop reaching every shard (not built) |
| [960](960-thin-the-standby-where-the-leader-is-on-time.md) | Thin an HA standby wherever the leader is on time |
| [961](961-put-standbys-last-in-a-block.md) | Put standbys' copies last in a block |
| [890](890-windows-at-full-size.md) | Windows at full size |
| [920](920-why-day-fails-on-300-stores.md) | Why `day` fails on 300 stores of one machine |
| [921](921-what-the-newest-steps-still-cost.md) | What the newest steps still cost |
| [922](922-what-still-pays-with-windows.md) | What still pays with windows |
| [891](891-what-a-sample-costs-with-all-changes.md) | What a sample costs with all the changes together |
| [895](895-audit-windows-on-machines.md) | Audit windows and skipping on separate machines |
| [940](940-wake-less-for-each-write.md) | Give every node timer slack, and hold senders from ten requests a second |
| [941](941-hash-a-new-series-once.md) | Hash a new series' labels once on each node |
| [942](942-read-usual-otlp-in-place.md) | Read OTLP's usual metrics in place, and larger requests in one pass |
| [930](930-promise-absence-only-after-telling.md) | Promise to lack a series only after other shards have heard of its end |
| [931](931-probe-a-target-by-a-few-digests.md) | Learn an unseen target's window from a few of its series |
| [932](932-make-windows-the-default.md) | Make windows the default, and keep a triple's leaders together |
| [933](933-catch-up-only-with-a-querys-shards.md) | In a large cluster, catch up only with the shards that a query matches |
| [KP1](bug-KP1-disks-go-back-across-an-untold-deletion.md) | All disks of a shard go back across the end of a series that it had not told of |
| [AD1](bug-AD1-a-deletion-refuses-other-new-series.md) | With windows, a deletion gives 503 to writes of other new series |
| [910](910-take-turns-at-a-query-nodes-cores.md) | Take turns at a query node's cores |
| [911](911-close-the-windows-of-late-sites.md) | Close the windows of late sites |
| [912](912-count-a-hung-disk-and-a-flapping-link.md) | Count a hung disk and a flapping link as a node's own faults |
| [913](913-longer-rests-do-not-help-writes.md) | Longer rests do not help writes on stores with one thread |
| [AD1](bug-AD1-a-deletion-refuses-other-new-series.md) | With windows, a deletion gives 503 to writes of other new series (open) |
| [780](780-where-the-time-goes-at-full-size.md) | Where the time goes at full size |
| [781](781-what-0.3.0-cost-beside-0.2.0.md) | What 0.3.0 cost beside 0.2.0 |
| [782](782-give-each-fault-cores-of-its-own.md) | Give each fault cores of its own, and keep `make test` quick |
| [176](176-compare-builds-with-the-same-seeds.md) | Compare builds with the same seeds |

| | Keeping samples |
| --- | --- |
| [820](820-let-the-leader-name-the-kin.md) | Let the leader find kin, and name one in its entry |
| [821](821-keep-a-deleted-series-place.md) | Keep a deleted series' place while its tombstone matters |
| [822](822-merge-doubles-before-serving.md) | After going back, raise an epoch and merge doubles before serving |
| [823](823-shards-that-went-back-before-windows.md) | Let query nodes bridge the moment in which a restored shard learns of windows |
| [002](002-one-raft-group-a-shard.md) | One Raft group a shard, one log a store, and a safe time for reads |
| [003](003-seal-waits-for-every-shard.md) | The seal waits for every shard, and catches up gradually |
| [009](009-ask-both-peers.md) | A replica that starts asks both peers how far it had got |
| [013](013-pace-writes-by-batches.md) | Pace writes by batches, and give a triple one leader |
| [080](080-name-a-series-by-its-digest.md) | Name a series by its digest, and gather a leader's proposals |
| [195](195-give-each-leader-a-turn-in-every-round.md) | Give each leader a turn in every round |
| [196](196-let-senders-take-turns.md) | Let senders take turns |
| [197](197-pause-young-bodies.md) | On a full link, pause the youngest bodies |
| [081](081-divide-sample-time-among-ha-senders.md) | Divide sample time among an HA group's senders |
| [095](095-elect-a-sender-for-each-series.md) | Elect an HA sender for each series, in its shard |
| [096](096-list-ha-senders-on-query-nodes.md) | List HA senders on the query nodes, and know a sender by its requests |
| [113](113-trust-an-interval-only-between-senders-that-keep-to-it.md) | Trust an interval only between HA senders that keep to it, and hold a standby's stale marker |
| [135](135-rule-on-whole-scrapes.md) | Rule on whole scrapes of an HA group, and sweep |
| [136](136-find-a-targets-labels.md) | Find a target's labels from its up, or from what one write shows |
| [137](137-carry-ha-pairs-through-the-upgrade.md) | Carry HA pairs through the upgrade with frozen elections |
| [174](174-try-to-break-ha-rulings.md) | Let a target's up say which samples are its scrapes |
| [181](181-tell-ha-senders-apart-by-their-series.md) | Let an HA sender join a target only on evidence, and give each series to one target until then |
| [263](263-set-a-new-senders-own-series-aside.md) | Set a new HA sender's own series aside until it shows what it is |
| [264](264-end-the-long-takeovers.md) | End the rare takeovers that outlasted the promise |
| [265](265-take-no-pause-for-evidence-of-a-pair.md) | Take no pause for evidence of an HA pair |
| [340](340-tell-ha-senders-apart-by-their-other-targets.md) | Tell HA senders that share an `up` apart by their other targets |
| [022](022-depose-a-leader-that-limps.md) | Depose a leader that limps, and test the checker with planted bugs |
| [128](128-sweep-with-fresh-seeds.md) | Sweep with fresh seeds: the runs of the fault checker from before the fixes |
| [178](178-check-the-promises-from-a-record.md) | Check each promise from a record, and keep the verdicts out of the manual |
| [179](179-audit-with-a-second-judge.md) | Audit release 0.2.0 with a second judge |
| [253](253-notice-a-loss-in-time-on-a-busy-node.md) | Notice a loss in time on a busy node |
| [260](260-run-full-on-machines.md) | Run `full` on machines |
| [261](261-give-hogged-connections-its-cores.md) | Give the fault `hogged-connections` the cores of its peak |
| [334](334-stock-the-next-head.md) | Allocate a large head's memory before its cut |
| [335](335-flush-a-burst-in-pieces.md) | Flush a burst of series in pieces |
| [336](336-refuse-at-once-what-is-lost-already.md) | Refuse at once a read whose shard is lost already |
| [326](326-measure-the-slice-again.md) | Measure the slice again |
| [327](327-compare-every-shape-with-peers.md) | Compare every shape of query with the peers again |
| [330](330-find-what-slows-a-new-week-on-machines.md) | On machines, scans wait for cores and not for the disk |
| [331](331-send-reads-where-cores-are-free.md) | Send reads where cores are free |
| [332](332-cut-the-power.md) | Cut the power under load, in a split and in an upgrade |
| [333](333-measure-the-release-on-full.md) | Measure the release on `full` |
| [338](338-find-what-slows-a-zones-return.md) | A zone that catches up does not slow reads by itself |
| [339](339-ask-again-on-a-new-link.md) | Repeat a roll call on a new link |
| [252](252-measure-the-slice-against-the-target.md) | Measure the slice against the target |
| [250](250-audit-the-faster-paths.md) | Audit the faster paths against Prometheus, and read every changed test |
| [023](023-hedge-writes-and-give-way-sooner.md) | Hedge writes, and have a leader on bad links give way sooner |
| [024](024-ask-the-kernel-who-is-slow.md) | Ask the kernel whether the link or the process is slow |
| [193](193-let-only-a-ready-replica-lead.md) | Let only a replica that is ready lead |
| [194](194-replace-a-leader-that-answers-no-ping.md) | Replace a leader that answers no ping |
| [198](198-keep-syncs-on-the-event-loop-for-now.md) | Keep syncs on the event loop, for now |
| [025](025-fence-late-copies-and-leavers.md) | Fence late copies of a batch, and replicas that were dropped unawares |
| [029](029-remember-leavers-in-the-roster.md) | Keep a dropped replica in the roster until it says that it has stopped |
| [032](032-stop-on-the-evidence-of-a-commit.md) | Stop for two bad disks on the evidence of a commit |
| [036](036-ask-every-voter.md) | A voter that starts asks every other, even of four |
| [037](037-repair-the-disk-then-run-plain-raft.md) | Repair the disk first, then run plain Raft; and make a silent voter a learner |
| [038](038-keep-the-member-id-across-disks.md) | A store keeps its member id, whatever its disk |
| [148](148-prove-a-disk-current-by-marks.md) | Prove a disk current by marks in shared memory |
| [730](730-a-process-that-wakes-heeds-its-peers.md) | A process that wakes out of date heeds its peers |
| [731](731-hold-a-poll-to-the-marks.md) | Hold a poll to the marks, and keep receipts in shared memory |
| [732](732-keep-what-a-replica-drops.md) | Keep the samples that a replica drops, as requests to backfill |
| [733](733-check-the-verdicts-on-open-bugs.md) | Check each "impossible" and each "no bug" |
| [790](790-audit-the-new-mechanisms-on-machines.md) | Audit the new mechanisms on separate machines |
| [AU1](bug-AU1-a-woken-machine-beside-its-successor.md) | A woken machine beside its running successor stopped every shard |
| [039](039-search-every-placement-of-faults.md) | Search every placement of a few faults, over the real core |
| [091](091-fork-only-with-every-quorum.md) | Begin a new history only with a store of every quorum |
| [092](092-let-the-log-join-before-the-samples.md) | Copy entries one way and files one way, and let one of two voters join before its samples arrive |
| [093](093-ask-every-store-before-a-rollback.md) | Ask every store before a rollback, and order forks by time |
| [111](111-ask-every-store-and-name-the-founding.md) | Recover only with every store, and let a cluster's name fix where it is founded (the second is undone: see H3) |
| [200](200-ask-recorded-holders-and-three-bystanders.md) | Ask a shard's recorded holders and three bystanders, not every store |
| [201](201-split-by-a-change-of-configuration.md) | Split a Raft group by a change of its configuration |
| [202](202-what-remains-of-splits.md) | What remains of splits, and of a topology that spreads itself |
| [280](280-hand-the-topology-over-in-two-phases.md) | Hand the topology over in two phases, signed by the authority |
| [341](341-split-only-with-most-stores.md) | Split shards only with the promises of most stores |
| [270](270-split-samples-by-hard-links.md) | Split a shard's samples by hard links, and announce the split first |
| [381](381-leave-a-missed-birth-to-the-operator.md) | Leave a missed birth beside an old disk to the operator |
| [271](271-split-as-little-as-evens-the-stores.md) | Split as little as evens the stores, and split before moving |
| [272](272-move-through-a-joint-configuration.md) | Move a replica through a joint configuration |
| [275](275-read-across-a-split-at-the-old-pin.md) | Read across a split at the old pin, and route by what replicas report |
| [203](203-idle-query-nodes-share-one-poll.md) | Let idle query nodes share one node's polls |
| [276](276-let-idle-stores-nap.md) | Let stores nap while no query node is in use |
| [204](204-skip-terms-after-a-full-restart.md) | Skip at least 16 terms after a full restart |
| [112](112-keep-two-histories-apart.md) | Keep two histories apart, unless one has provably ended |
| [040](040-archive-what-a-replica-lacks.md) | Archive the entries that an absent replica lacks, and let it pull them |
| [041](041-copy-a-snapshot-file-by-file.md) | Copy a snapshot file by file, and keep the copy's state in its folder |
| [042](042-report-a-seal-late-and-bound-it.md) | Report a seal only when every query node must respect it |
| [145](145-report-only-a-settled-seal.md) | Report only a seal that covers no young write |
| [146](146-hold-the-seal-for-refused-senders.md) | Hold the seal still for every sender that got a 503 |
| [189](189-carry-refusals-between-query-nodes.md) | Carry refusals between query nodes, and do not wait for one that has vanished |
| [268](268-pass-refusals-between-stores.md) | Pass refusals between stores too |
| [190](190-wait-for-a-current-seal-after-a-pause.md) | After a pause, wait for the reports that bring a current seal |
| [173](173-try-to-break-pins-the-seal-and-marks.md) | Go by what the seal goes by, and report it with its index |
| [043](043-give-each-shard-a-clock.md) | Give each shard a clock that runs on monotonic time |
| [147](147-trust-a-clock-once-a-sender-agrees.md) | After a cold start, trust the clock once a sender agrees with it |
| [044](044-let-shard-0-decide-the-settings.md) | Let shard 0 decide the settings, and the feed spread them |
| [045](045-hide-now-and-delete-a-day-later.md) | Hide expired samples at once, and delete them a day later |
| [046](046-give-a-runaway-a-share-of-the-room.md) | Limit active series, and give a job or a metric a share of the room that is left |
| [163](163-stored-series-follow-retention.md) | The limit on stored series follows retention, as far as memory goes |
| [047](047-reserve-before-allocating.md) | Reserve before allocating, and keep what grows with a shard's series in files |
| [117](117-hold-the-memory-limit-on-a-busy-machine.md) | Reserve a query's nesting, and collect before promised memory passes the limit |
| [951](951-cut-a-stage-again-when-memory-runs-out.md) | Cut a stage again when memory runs out |
| [164](164-small-shares-and-exploding-labels.md) | Memory that is fixed for each shard, or grows with each value, is now bounded |
| [049](049-require-credentials-and-check-what-peers-send.md) | Require credentials off loopback, and check what peers send |
| [102](102-bound-what-one-write-can-cost.md) | Keep out-of-order samples in a B-tree, and count a large write before keeping it |
| [104](104-give-way-to-a-quicker-disk.md) | Hand the lead to a much quicker disk, and lend seal bounds between query nodes |

| | Being right |
| --- | --- |
| [005](005-sum-exactly.md) | Sum exactly, so that order cannot reach the result |
| [950](950-keep-the-cache-across-builds.md) | Keep the cache across builds, and test what a release says it has changed |
| [170](170-round-alike-on-arm64.md) | Build arm64 to round as amd64 does |
| [171](171-run-each-test-as-a-process.md) | Run each test as a process, and give it cores by what it uses |
| [337](337-fill-the-idle-cores-of-a-test-run.md) | Fill the idle cores of a test run |
| [006](006-one-operator-at-a-time.md) | Plan and evaluate one operator at a time, and doubt instead of proving |
| [007](007-let-prometheus-judge.md) | Let Prometheus judge, and ask it again when it disagrees |
| [053](053-judge-on-prometheus-storage.md) | Give the fuzzer's judge Prometheus's own storage, and its cluster the real cache |
| [100](100-fuzz-whole-numbers-and-version-the-evaluator.md) | Fuzz worlds in which nothing is excused, and keep no value from another evaluator |
| [115](115-end-hints-at-blocks-and-refuse-what-never-fits.md) | End reset hints where Prometheus's blocks end, and refuse for good a write that no wait would help |
| [101](101-put-back-three-weakened-tests.md) | Put back three weakened tests, and mend what they had shown |
| [021](021-plant-hooks-in-whole-trees.md) | Plant hooks in the trees that the engine gets whole, and raise every rival annotation |
| [056](056-guess-that-one-to-one-matches-share-a-shard.md) | Guess that series which match one to one share a shard, and check it |
| [106](106-front-code-and-compress-a-build-side.md) | Front-code and compress a build side, and price the join |
| [140](140-pin-an-index-of-each-log.md) | Pin an index of each shard's log, and undo what came later |
| [761](761-count-labels-exactly-while-they-fit.md) | Count labels exactly while they fit |
| [762](762-a-sum-carries-its-order-only-after-a-clash.md) | A sum carries its order only after a clash |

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
| [243](243-lay-a-series-on-one-strip.md) | Lay a series on one strip, for short steps |
| [244](244-extremes-rankings-and-info.md) | Pass over long steps in vectors, keep rankings flat, and plan `info` with an offset |
| [118](118-keep-a-table-of-cells-beside-the-chunks.md) | Keep the samples around every fifth minute in a table beside the chunks |
| [221](221-keep-tables-of-cells-in-files-that-span-days.md) | Keep tables of cells in files of their own, which span four days |
| [222](222-sum-rises-in-32-bits.md) | Sum a counter's rises in 32 bits, and what still stands between a scan and its roofline |
| [312](312-read-a-counters-tables-as-one.md) | Read all of a counter's tables into one list, and why a scan stays far from its roofline |
| [953](953-why-wide-scans-were-not-halved.md) | Why the aged flagship was not halved |
| [313](313-overlap-a-readers-misses.md) | Overlap a reader's misses, hide pinned samples in the batch, and read ahead of a scan |
| [372](372-read-tables-ahead-too.md) | Read directories, entries and checksums ahead, as data is |
| [373](373-remember-labels-and-share-selections.md) | Remember where a segment has a label, and share selections between groupings |
| [374](374-what-the-smallest-queries-cost.md) | Keep the round of polls before a small query, though it is most of its cost |
| [375](375-the-floor-of-a-small-query.md) | Leave the smallest queries behind one process's, since their messages alone cost more |
| [376](376-decode-buckets-with-avx2.md) | Decode the buckets of native histograms with AVX2, and go on reading a series whole |
| [377](377-the-aims-for-uncached-queries.md) | Where the aims for uncached queries and for bytes stand |
| [236](236-read-labels-only-when-a-write-needs-them.md) | Read a series' labels only when a write needs them |
| [237](237-hash-sixteen-keys-at-once.md) | Keep SHA-256, and hash sixteen keys at once |
| [238](238-flush-full-slots-into-the-short-block.md) | Flush full slots, into the day's short block, at a quarter of a core |
| [870](870-apply-a-scrape-as-a-row.md) | Apply a scrape as a row, and load what it needs in stages |
| [871](871-pack-64-samples-into-the-head.md) | Pack 64 samples into the head, in the memory of 18 |
| [872](872-encode-faster-and-keep-merging-in-twos.md) | Encode faster, and keep merging in twos |
| [239](239-wait-for-a-burst-of-new-series.md) | Wait a moment for a burst of new series |
| [240](240-what-a-sample-still-costs.md) | What a sample still costs |
| [305](305-count-what-small-reads-cost-a-crowded-store.md) | Count what small reads cost a crowded store |
| [306](306-commit-a-round-together.md) | Commit a round together, and hold steady senders for it |
| [307](307-remember-what-the-last-scrape-showed.md) | Remember a late sender's series, and guess the next row |
| [308](308-take-new-series-with-fewer-look-ups.md) | Take new series with fewer look-ups, and give their memory back |
| [309](309-what-a-sample-costs-now.md) | What a sample costs now |
| [860](860-decode-each-distinct-label-once.md) | Decode each distinct label once, and keep SHA-256 |
| [861](861-import-by-chunks.md) | Carry a backfill's floats as chunks |
| [862](862-keep-new-series-as-numbered-labels.md) | Keep new series as rows of numbered labels, and compress their entries |
| [863](863-what-each-way-in-costs.md) | What each way in costs |
| [357](357-hand-writes-off-from-a-starved-query-node.md) | Hand writes off from a query node that is short of cores |
| [358](358-lead-where-the-loop-wakes-promptly.md) | Lead where the event loop wakes promptly |
| [850](850-replace-a-leader-between-ticks.md) | Replace a silent leader between ticks, on the followers' own evidence |
| [851](851-shorten-the-round-and-send-a-convoy.md) | Shorten the round to 150 ms, and send a leader's batches in one message |
| [852](852-acknowledge-before-the-next-sync.md) | Acknowledge what a slow sync has saved before the next begins |
| [853](853-what-holds-writes-up-under-a-flood-of-reads.md) | What holds writes up under a flood of reads |
| [380](380-repeat-a-handover.md) | Repeat a handover whose messages are dropped |
| [069](069-let-blocks-say-who-is-alive.md) | Let the blocks say which series are alive, and send look-ups sorted |
| [070](070-halve-the-slot.md) | Halve the head's slot |
| [089](089-merge-short-blocks-sooner.md) | Merge short blocks sooner; where the bytes of `standin` go |

| | Under load |
| --- | --- |
| [008](008-hedge-on-silence.md) | Hedge on silence, and take the hedge back |
| [230](230-pass-over-stores-that-lag.md) | Pass over stores that lag, and hedge the last few |
| [229](229-keep-columns-and-windows-in-memory.md) | Keep the labels that queries test as packed columns, and class only live series |
| [231](231-price-look-ups-by-their-kind.md) | Price look-ups by their kind, and count a tally by numbers |
| [232](232-what-a-call-costs.md) | What a call costs a store, and two things that it need not do |
| [298](298-touch-less-memory-in-a-visit.md) | Touch less memory in a visit to a shard |
| [299](299-shed-a-share-of-the-calls.md) | Have a lagging store shed a share of its calls |
| [014](014-shuffle-in-stateless-pieces.md) | Shuffle in stateless pieces, on the query nodes |
| [015](015-trust-first-then-estimate.md) | Send every fragment on trust, and estimate only those that turn out large |
| [016](016-cache-steps-until-a-write-touches-them.md) | Cache steps until a write touches them |
| [213](213-count-fragments-by-cause.md) | Count fragments by their cause before sharing any |
| [214](214-share-rows-in-a-crowd.md) | Share the rows of a small selection among a crowd's queries |
| [215](215-bridge-gaps-and-keep-ranges.md) | Bridge the gaps of small panels, and keep costly ranges through a pan |
| [290](290-skip-shards-by-a-census.md) | Skip the shards that a cached census shows to be empty |
| [952](952-answer-a-look-up-by-examples.md) | Answer a look-up by examples, and keep the censuses |
| [840](840-skip-shards-by-their-summaries.md) | Skip shards by a summary that each replica derives from its series |
| [841](841-let-narrow-fragments-go-their-own-way.md) | Let narrow fragments queue, leave and be hedged by themselves |
| [291](291-share-subtotals-and-give-a-crowd-one-owner.md) | Share exact subtotals, and give a crowd's rows one owner |
| [292](292-wait-for-a-cold-backlog.md) | Judge a cold cache's backlog over all classes |
| [364](364-merge-long-aggregations-on-stores.md) | Merge the partials of long aggregations on stores |
| [365](365-renew-standing-panels.md) | Renew standing panels before anybody asks |
| [366](366-relieve-a-slow-query-node.md) | Relieve a query node that is short of cores |
| [367](367-let-small-reads-pass-a-dashboard.md) | Let small reads pass a whole dashboard of large refreshes |
| [368](368-spread-large-refreshes.md) | Spread large refreshes over all zones |
| [369](369-leave-a-cold-caches-bounds.md) | Leave a cold cache's bounds and shares as they are |
| [085](085-keep-the-cache-on-disk-with-its-timestamps.md) | Keep the cache on disk with its timestamps, and let the feed judge it |
| [086](086-ask-the-owner-for-gaps.md) | Ask a query's owner for the missing steps only, and stop widening gaps |
| [087](087-bound-a-sliding-look-up.md) | Answer a sliding look-up from two rounded windows that agree |
| [208](208-compress-points-by-packing-nibbles.md) | Spell floats by one exact multiplication, and compress points by packing nibbles |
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
| [206](206-refuse-by-one-rule.md) | Refuse a read if its expected wait is over one of three bounds |
| [207](207-run-as-many-reads-as-a-store-gets-cores.md) | Run only as many reads at once as a store really gets cores |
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
| [760](760-a-query-lasts-as-long-as-its-work.md) | A query is listed, limited and charged for as long as its work lasts |

| | Around the engine |
| --- | --- |
| [084](084-resume-rules-by-replay.md) | Evaluate rules on the query nodes, and take over a group by replaying it |
| [097](097-let-rules-wait-for-the-backlog.md) | Let rules wait for the senders' backlog after an outage, and then catch up |
| [098](098-hand-a-group-over-by-its-progress.md) | Hand a group over by its progress, and run its rules ourselves |
| [107](107-remember-where-a-tenures-samples-are.md) | Remember where a tenure's samples are, and other mends from a second attack on HA pairs and rules |
| [114](114-compare-each-sender-with-itself.md) | See a backlog by comparing each sender with itself, and let one node speak for a group |
| [126](126-fuse-rules-that-differ-in-one-matcher.md) | Fuse the aggregations of rules that differ in one matcher, in ticks of 4 s |
| [150](150-run-rules-behind-on-strong-reads.md) | Run rules 30 s behind, on strong reads, after the groups that they read |
| [151](151-bound-catching-up-by-the-backlogs-end.md) | Bound catching up by the end of the backlog, and name a group's phases |
| [185](185-expand-cut-annotations-again.md) | Expand annotations again that were cut short, and sweep the rules' simulations |
| [186](186-stagger-groups-that-record-from-each-other.md) | Stagger groups that record from each other by a millisecond |
| [187](187-make-fewer-writes-in-a-row.md) | Make fewer writes in a row while rule groups catch up |
| [152](152-index-what-each-rule-writes.md) | Find which groups read which by an inverted index, while the files load |
| [153](153-skip-clear-of-the-seal.md) | Skip clear of the seal, and give the fault `rules` its cores |
| [266](266-make-up-for-an-outage-while-the-clock-is-set-back.md) | Make up for an outage while the clock is set back |
| [088](088-back-up-files-and-restore-an-old-disk.md) | Back up a replica's own files, and restore them as an old disk |
| [103](103-refuse-every-origin-and-open-the-probes.md) | Refuse every request with an Origin outside the routes that read, and answer probes without a password |
| [752](752-shorten-the-default-offset-near-the-lookback.md) | Shorten the default offset for intervals near the lookback |
| [754](754-run-rules-at-the-senders-time.md) | Run rules at the senders' time while all dispute the clocks |

| | Upgrades |
| --- | --- |
| [130](130-one-cluster-version-in-every-entry.md) | One cluster version, in every entry |
| [131](131-an-answer-is-the-query-nodes-own.md) | During an upgrade, an answer is the query node's own |
| [132](132-report-replicas-that-disagree.md) | Report replicas that disagree, and do not stop them |
| [753](753-refuse-every-way-back-past-a-topology.md) | Refuse every way back that drops stores with shards |

| | Moving in, and clients |
| --- | --- |
| [155](155-one-parser-for-each-kind-of-value.md) | One parser for each kind of value, which refuses what has two readings |
| [156](156-merge-replicas-in-the-importer.md) | The importer merges HA replicas itself |
| [157](157-divide-remote-reads.md) | Remote reads are taken whole, and halved until they fit |
| [191](191-import-only-with-stated-or-shown-labels.md) | Import a Prometheus's blocks only if its labels are stated, or the cluster shows them |
| [267](267-keep-a-forgotten-label-from-spoiling-later-imports.md) | Keep a forgotten label from spoiling later imports |
| [158](158-aws-settings-with-minio.md) | AWS's library reads the settings, and minio still makes the requests |
| [172](172-an-import-stops-at-another-sender.md) | An import stops where it meets another sender |
| [180](180-recognise-a-snapshot-by-its-scrape-durations.md) | Recognise a snapshot's server by its scrape durations |
| [160](160-keep-a-misconfigured-senders-samples.md) | A misconfigured sender gets 503 where its protocol allows, and is counted |
| [161](161-record-the-one-tenant.md) | The cluster records its one tenant |
| [192](192-show-no-tenant-series-of-unknown-owner.md) | Show no tenant the series of an unknown owner |
| [342](342-remember-that-a-cluster-has-had-tenants.md) | Remember that a cluster has run with tenants |
| [285](285-a-tenant-is-a-hidden-label-and-a-scope.md) | A tenant is a hidden label in storage, and a scope everywhere else |
| [286](286-let-query-nodes-hold-tenants-to-their-limits.md) | Let query nodes hold tenants to their limits |
| [287](287-hold-back-a-surge-by-the-other-tenants-latency.md) | Hold back a tenant's surge of reads by the other tenants' latency |
| [349](349-have-a-flood-rest-between-its-reads.md) | Have a tenant's flood rest between its reads |
| [350](350-time-week-before-and-after-tenants.md) | Time `week` before and after tenants |
| [288](288-keep-loaded-rule-groups-in-the-first-shard.md) | Keep loaded rule groups in the first shard |
| [352](352-delete-whole-series-by-id.md) | Delete whole series by id, and keep the old layout for pins |
| [353](353-keep-exemplars-on-the-query-nodes.md) | Keep exemplars on the query nodes |
| [348](348-page-long-lists-in-the-browser.md) | Load a list whole, and search and page it in the browser |
| [320](320-audit-censuses-splits-and-naps.md) | Audit censuses, splits and naps from outside |
| [323](323-try-to-cross-between-tenants.md) | Try to cross between tenants, and check a tenant before it inherits |
| [345](345-audit-the-release-after-its-last-fix.md) | Audit release 0.2.0 after its last fix |
| [162](162-notice-otlp-senders-by-their-resource.md) | Two OTLP senders of one series are noticed by their resource |
| [165](165-follow-people-through-grafana.md) | Follow people through Grafana |
| [751](751-an-admin-port-on-loopback.md) | Change settings at a port on loopback, and at no open address by default |
| [755](755-mimirs-names-at-mimirs-path.md) | Give OTLP metrics Mimir's names at Mimir's path, in new clusters |

| | Proof before a drop |
| --- | --- |
| [400](400-turns-for-targets-proof-for-series.md) | Turns for each target, proof for each series |
| [401](401-proof-from-the-series-own-shard.md) | Proof from the series' own shard |
| [410](410-the-witness-was-a-third-runaway.md) | The witness was a third runaway |
| [411](411-what-the-fixes-cost-a-write.md) | What the fixes cost a write |
| [412](412-plan-without-stolen-cores.md) | The tests plan without stolen cores |
| [415](415-import-by-turns.md) | 415: An import takes turns for each target |
| [416](416-one-floor-for-expiry.md) | 416: Shards delete expired samples behind one floor |
| [417](417-find-a-successor-by-running-it.md) | Find a rule's successor by running it |
| [425](425-parting-marks-pass-once.md) | Put marks on the disk at a clean stop, and let them pass once |
| [426](426-call-the-roll-once-for-all.md) | Ask every store again, and call the roll once for all |
| [433](433-parts-of-a-shards-state.md) | Have each part of a shard's state say what happens to it |
| [441](441-hold-a-surge-back-only-for-harm.md) | Hold a surge back only when others are harmed |
| [450](450-successors-wait-for-the-sweep.md) | Successors wait for the sweep |
| [451](451-what-no-design-of-ha-pairs-avoids.md) | What no design of HA pairs avoids |
| [465](465-an-exemplar-knows-which-series-it-came-with.md) | An exemplar knows which series it came with |
| [480](480-store-that-a-rule-has-left.md) | Store that a rule has left, and keep its alerts out of reach |
| [535](535-where-the-manual-disagreed-with-itself.md) | Where the manual disagreed with itself |
| [550](550-read-the-eased-tests-again.md) | Read the eased tests again, and undo ten fixes |
| [555](555-promises-that-had-been-narrowed.md) | Promises that had been narrowed |
| [590](590-second-reading-of-changed-tests.md) | A second reading of the changed tests |
| [630](630-two-scripts-that-broke.md) | Two reproductions that broke, and whose bugs are still gone |
| [640](640-time-rules-without-the-race-detector.md) | Time the rules' catching up without the race detector |
| [650](650-the-ha-judges-failures-sorted.md) | The HA judge's failures, sorted |
| [660](660-second-reading.md) | A second reading of the tests that changed after `f34ac67e` |
| [700](700-the-rule-for-ha-groups.md) | The rule for HA groups |
| [710](710-every-shard-gets-every-pulse.md) | Every shard gets every pulse, in the batches of samples |
| [711](711-stand-ins-for-the-other-spelling-of-a-quantile.md) | Stand-ins for the other spelling of a quantile |
| [712](712-freeze-the-rulings-for-one-upgrade.md) | Freeze the rulings for one upgrade |
| [740](740-run-rules-from-one-record.md) | Run rules from one replicated record, and let files only propose |
| [741](741-keep-rules-as-text.md) | Keep rules as text, and reserve each parse |
| [770](770-read-as-far-back-as-every-shard-is-whole.md) | Read only as far back as every shard is whole |
| [771](771-tombstones-go-by-sample-time.md) | Tombstones go by sample time |
| [772](772-erase-all-metadata-without-series.md) | Erase all metadata that has no series |
| [773](773-exemplars-live-in-their-series-shard.md) | Exemplars live in their series' shard |
| [805](805-a-second-reading-of-changed-tests.md) | A second reading of the promises and tests that changed since 0.3.0 |
| [795](795-trying-to-break-ha-pairs.md) | Trying to break HA pairs on a real cluster |
| [896](896-a-second-reading-of-the-growth-work.md) | A second reading of the record, the changed tests and the promises |
| [900](900-export.md) | `fanout export` writes blocks from remote read |
| [902](902-the-charts-budgets-follow-the-shards.md) | The chart's disruption budgets follow the shards |
| [903](903-every-row-at-full-size.md) | The target's rows at full size, with windows |
| [904](904-a-bill-with-unread-metrics.md) | The bill counts reads on the query nodes |
| [905](905-beside-0-3-0-with-windows-on.md) | Beside 0.3.0, with windows as the default |
| [806](806-the-words-of-a-bad-file.md) | The words of a bad file delay other texts |
| [807](807-texts-that-exchange-rules-change-together.md) | Texts that exchange rules change together |
| [800](800-trying-to-break-the-fixes.md) | Trying to break the fixes of rules, deletions and costs |
| [980](980-cut-shorter-retentions-out-of-shared-blocks.md) | Cut shorter retentions out of shared blocks |
| [981](981-each-node-goes-by-its-own-file-but-for-retention.md) | Each node goes by its own file of overrides, but for retention |
| [990](990-test-the-ways-of-dropping-history-together.md) | Test the ways of dropping history together |
| [991](991-audit-cold-nodes-and-narrow-reads-on-machines.md) | Audit cold nodes and narrow reads on separate machines |
| [AE1](bug-AE1-one-moving-lead-fails-a-round-of-endings.md) | One moving lead fails a whole round of endings |
| [970](970-keep-cold-days-in-a-bucket-behind-stubs.md) | Keep cold days in a bucket, behind stubs |

## What the bugs taught

A review of `b2dd656`, and the fixes that followed it, turned up some 440 bugs before the first release. Each essay follows one mechanism through its bugs, with the attempts that failed and the numbers.
Other entries cite those bugs by id, such as D2, which you can search for here. Ids with one letter came from the review, and the others were found while those were mended.
Commit `f3fbc21` has a file for each, which also names its tests.

| Subject | Essay |
| --- | --- |
| Disks | [Believe no byte from a disk until it is verified](essay-verified-reads.md) |
| | [A failed read is not a lost file](essay-bad-disks.md) |
| Replication | [When a leader should give way](essay-slow-leaders.md) |
| | [A shard's histories have ancestors, and no rank](essay-histories.md) |
| | [Delete a replica only on proof that another has its writes](essay-deleting-replicas.md) |
| | [What query nodes remember of the shards](essay-query-node-memory.md) |
| Time | [No single clock may seal, expire or date anything](essay-clocks.md) |
| | [The seal: how long to wait for senders, and when to report it](essay-seal.md) |
| | [Settings and retention must have one source](essay-settings.md) |
| Writes | [Electing an HA sender for each series, and why we gave it up](essay-ha-elections.md) |
| | [What a stranger or a broken sender could do](essay-hostile-input.md) |
| Reads | [Where a distributed engine differs from Prometheus's](essay-promql.md) |
| | [Keeping cached and fresh parts of an answer consistent](essay-cache.md) |
| | [Hedging a store that answers pings](essay-hedging.md) |
| | [A link that is slow, but never silent](essay-clogged-links.md) |
| Bounds | [Telling an overload from what looks like one](essay-admission.md) |
| | [Where queries took memory that they had not reserved](essay-memory.md) |
| | [Making every query stop with its timeout](essay-stopping-work.md) |
| Rules | [Moving a rule group without changing what it says](essay-rule-state.md) |
| | [Rules that make up for an outage](essay-rules-catching-up.md) |
| | [Templates and rule files are programs](essay-templates-and-rule-files.md) |
| Commands | [Commands that reported success](essay-backups-and-imports.md) |
| Tests | [When the test was wrong](essay-wrong-tests.md) |

## Bugs of 0.2.0 that are mended

Where one is mended in part, its entry says what remains.

| Id | Entry |
| --- | --- |
| [AL1](bug-AL1-limit-stops-a-rule-for-good.md) | `limit` with `keep_firing_for` stopped a rule for good |
| [AL2](bug-AL2-a-storm-stops-its-group.md) | A storm of alerts stopped every rule of its group for good |
| [AL3](bug-AL3-rules-of-one-name-race.md) | Rules of one name in a group raced, so the wrong value could be recorded |
| [AL4](bug-AL4-an-edit-beside-a-namesake-counts-twice.md) | Editing a rule that had a namesake in another group counted its series twice |
| [AL5](bug-AL5-a-node-that-is-cut-off-resolves-an-alert.md) | A node that was cut off resolved an alert that was firing again |
| [AL6](bug-AL6-a-renamed-file-has-no-room.md) | A renamed rule file had no room beside its old self |
| [AL7](bug-AL7-a-rule-without-room-is-never-evaluated.md) | A rule whose state had no room after a takeover was never evaluated |
| [AL8](bug-AL8-a-moved-rule-runs-nowhere.md) | A moved rule ran nowhere while its file was rolled out |
| [AL9](bug-AL9-an-edit-before-a-takeover-counts-twice.md) | An edit just before a takeover counted series twice |
| [AL10](bug-AL10-a-deleted-alert-pages-on-its-return.md) | A deleted alert paged when its rule came back |
| [AL11](bug-AL11-a-storm-costs-other-alerts-their-state.md) | After a takeover during a storm, other rules' alerts began their `for` again |
| [AL12](bug-AL12-accepted-groups-never-run.md) | Rule groups got 202 and never ran |
| [AL13](bug-AL13-a-cut-character-resolves-an-alert.md) | A label that was cut inside a character resolved its alert on a takeover |
| [AL14](bug-AL14-a-move-to-a-slower-group-leaves-a-hole.md) | A rule that moved to a slower group left a hole in its series |
| [AL15](bug-AL15-series-of-failing-rules-do-not-end.md) | A removed rule's series did not end if some rule was failing |
| [AL16](bug-AL16-a-state-with-no-room-holds-up-its-group.md) | A state that had no room made its whole group fall behind |
| [AL17](bug-AL17-a-cut-off-node-runs-a-deleted-group.md) | A node that had been cut off evaluated a deleted group |
| [AL18](bug-AL18-one-tenants-alertmanager-delays-all.md) | One tenant's hanging requests delayed and dropped the alerts of all |
| [AL19](bug-AL19-a-deletion-revives-an-old-alert.md) | After a deletion, a takeover revived an alert that had ended long ago |
| [AL20](bug-AL20-a-removed-namesake-gets-no-stale-marker.md) | A removed rule's series got no stale marker after a restart |
| [AL21](bug-AL21-a-group-deleted-as-it-changes-hands.md) | The series of a group that was deleted as it changed hands did not end |
| [AM2](bug-AM2-two-clogged-links.md) | A query node waits for a clogged owner if its link to its own zone's store is clogged too |
| [DL1](bug-DL1-a-broad-query-of-exemplars-after-a-deletion.md) | A broad query of exemplars got 422 after any deletion |
| [DX1](bug-DX1-exemplars-of-a-series-that-starts-again.md) | Deleted exemplars stayed if their series started again during the deletion |
| [DX3](bug-DX3-late-series-pass-a-tenants-limit.md) | Late series passed a tenant's limit fivefold |
| [DX4](bug-DX4-a-paused-evaluation-brings-series-back.md) | An evaluation that was paused brought deleted series back |
| [DX5](bug-DX5-a-cut-after-a-key-admits-other-clients.md) | A web config that was cut after `client_allowed_sans:` admitted other clients |
| [DX6](bug-DX6-a-fenced-write-put-labels-back-in-the-log.md) | A fenced write put deleted labels back into the log |
| [FA1](bug-FA1-a-namesake-silences-an-unloaded-alert.md) | A namesake silenced the alert of a group that could not load |
| [FR1](bug-FR1-a-stale-step-outlasts-five-seconds.md) | A stale step could lack a sample that was acknowledged over 5 s before |
| [GW1](bug-GW1-a-split-on-full-disks-loses-the-child.md) | Growing a cluster whose disks are nearly full deletes half of a shard |
| [GW2](bug-GW2-count-the-committed-holders.md) | A backfill got 204 without one replica of a child |
| [GW3](bug-GW3-settings-while-shard-0-moves.md) | While shard 0 moved, a change of settings reached only some shards |
| [GW4](bug-GW4-the-other-half-keeps-a-label.md) | After a split, the other half keeps a deleted label in its manifest |
| [GW5](bug-GW5-a-purge-never-ends-after-a-split.md) | A split during a purge leaves `clean_tombstones` failing |
| [GW6](bug-GW6-a-damaged-topology-stopped-a-store.md) | After a split, a damaged saved topology kept a store from starting |
| [GX1](bug-GX1-old-rules-come-back-from-disk.md) | A returning node ran rules that had been replaced, or deleted (GX2) |
| [GX3](bug-GX3-a-pause-ended-the-wait-for-a-late-query-node.md) | A short pause ended the stores' wait for a late query node |
| [GX4](bug-GX4-a-retried-end-outlives-its-rule.md) | A retried end resolved an alert that fired again in another group |
| [GX5](bug-GX5-a-saved-promise-blocked-other-growth.md) | A saved promise blocked other growth |
| [GY1](bug-GY1-a-sound-copy-was-set-aside-after-a-recovery.md) | After a recovery, a store set its sound copy aside and copied again |
| [GY2](bug-GY2-recover-was-refused-at-the-end-of-a-move.md) | `fanout recover` was refused if the power went at the end of a move |
| [GY4](bug-GY4-a-kill-undid-the-deletion-of-metadata.md) | A kill just after a deletion left its metadata |
| [GY5](bug-GY5-a-purge-left-expired-labels.md) | A purge left the labels of an expired series |
| [GY6](bug-GY6-a-purge-left-refused-labels.md) | A purge left the labels of a refused series in the logs |
| [HW1](bug-HW1-a-relay-loses-exemplars.md) | A pair behind one relay lost the elected sender's exemplars |
| [HW2](bug-HW2-an-alert-with-an-offset-is-not-swept.md) | A dead sender's alert was not swept if its rule had a query_offset |
| [HW5](bug-HW5-an-outage-in-a-handback-leaves-ended-series.md) | An outage during a handback leaves ended series |
| [HW6](bug-HW6-a-failing-target-drops-a-standbys-series.md) | A standby's own series is dropped if its target then fails |
| [HW7](bug-HW7-an-outage-of-vmagents-ends-live-targets.md) | An outage of a vmagent pair's uplink ended live targets |
| [HY1](bug-HY1-both-stale-markers-are-dropped.md) | A healthy pair's stale markers were both dropped |
| [HY2](bug-HY2-refused-series-take-no-room-in-the-book.md) | Series that a limit refuses take no room in the book |
| [HY5](bug-HY5-restored-child-never-meets-its-parent.md) | After a restore of over six stores, children of later splits never began |
| [HZ1](bug-HZ1-many-targets-of-one-instance-stop-a-failover.md) | Over 1,024 targets of one job and instance stopped a pair's failover |
| [HZ2](bug-HZ2-the-upgrade-forgets-who-holds-an-alert.md) | `upgrade --finish` forgot who held a pair's alerts |
| [HZ3](bug-HZ3-a-query-offset-mixes-a-healthy-pair.md) | A `query_offset` mixed the senders of a healthy pair |
| [JL1](bug-JL1-a-false-alarm-uses-up-the-wait-for-a-stuck-queue.md) | A false alarm used up the wait for a stuck queue |
| [JS1](bug-JS1-valid-json-refused-as-a-rule-group.md) | The rules API refused valid JSON |
| [JS2](bug-JS2-a-whole-float-refused-as-a-count.md) | `2500000.0` was refused as a setting |
| [JS3](bug-JS3-an-empty-rollout-wait.md) | An empty `rollout.wait` became `--wait=<nil>` |
| [K1](bug-K1-shards-that-divide-one-target.md) | Shards that divide one target lose series |
| [K3](bug-K3-strangers-with-many-ups.md) | Unrelated senders that share over 256 `up` series lost their first scrapes |
| [K5](bug-K5-stores-that-a-shard-had-left-began-a-second-history.md) | Stores that a shard had left began a second history |
| [K9](bug-K9-a-restart-ended-a-promise-of-splits.md) | A restart ended a promise of splits |
| [K10](bug-K10-a-query-node-that-restarted-in-a-move-refused-the-holders.md) | A query node that restarted before a move refused the holders |
| [K11](bug-K11-a-missed-birth-counted-as-a-lost-disk.md) | A store that had missed a split counted as a lost disk of the child |
| [K12](bug-K12-the-first-writer-gets-unnamed-series.md) | Under a bare `--single-tenant`, the first writer got the series that had no tenant |
| [K16](bug-K16-a-refusal-with-room-to-spare.md) | A read got 429 with room to spare |
| [K19](bug-K19-a-flood-is-refused-while-cores-idle.md) | A tenant's flood was refused while cores idled |
| [K20](bug-K20-no-room-to-set-aside.md) | Samples were dropped when there was no room or time to set them aside |
| [K21](bug-K21-an-exporter-that-sets-the-sites-label.md) | A series goes by another site's `up` |
| [K22](bug-K22-equal-outages.md) | Two equal outages made the next gap longer |
| [K26](bug-K26-safety-rested-on-three-unlisted-assumptions.md) | Safety rested on three assumptions that the fault model did not list |
| [K27](bug-K27-a-last-batch-was-dropped-with-no-copy.md) | A log's last batch that failed its checksum was dropped with no copy |
| [K30](bug-K30-takeover-counts-twice.md) | A takeover showed a replaced series beside its successor |
| [K34](bug-K34-refused-import-has-written.md) | An import that stopped at another sender had written other series |
| [K35](bug-K35-the-hash-of-a-replica-left-out-values.md) | Replicas did not notice if they differed in samples' values |
| [K39](bug-K39-exemplars-from-a-node-that-was-away.md) | Deleted exemplars came back from a query node that was away |
| [K40](bug-K40-answers-differ-where-prometheus-has-two.md) | Answers differ where Prometheus has two |
| [K41](bug-K41-two-senders-of-one-series-give-wrong-rates.md) | Two senders of one series give wrong rates |
| [K42](bug-K42-status-tsdb-estimates-large-counts.md) | `status/tsdb` estimates large counts |
| [K44](bug-K44-a-reboot-beside-a-silent-store.md) | A clean reboot beside a silent store stopped its shards |
| [LD1](bug-LD1-retired-stores-gave-up-their-logs.md) | Retired stores all gave up their logs at a passing read error |
| [LD2](bug-LD2-a-restart-forgets-a-retirement.md) | A restart after a group's removal left its series and ALERTS live |
| [LD3](bug-LD3-timely-samples-were-taken-for-late.md) | After the clocks were set back, the cache took timely samples for late ones |
| [LF1](bug-LF1-a-group-in-a-renamed-bad-file-is-retired.md) | A group that a restart moved to a file with a typo was retired |
| [LF3](bug-LF3-a-short-removal-ends-kept-alerts.md) | A group that was gone for seconds lost alerts that it would have kept |
| [MV1](bug-MV1-plain-growth-reports-lost-disks.md) | Plain growth reports two lost disks |
| [NF1](bug-NF1-a-deletion-crashed-a-node-that-saved-exemplars.md) | A deletion crashed a query node that was saving its exemplars |
| [NF2](bug-NF2-deleting-a-metric-doubles-the-others.md) | Deleting one metric doubled an HA target's other series |
| [NF4](bug-NF4-exemplars-from-before-a-restore.md) | After a restore, a node that missed a deletion kept its exemplars |
| [NF5](bug-NF5-a-takeover-at-a-tenants-limit.md) | At a takeover, a series over its tenant's limit got 202 |
| [O6b](bug-O6b-attribute-without-a-letter.md) | OTLP refused attribute names that Prometheus takes |
| [OP1](bug-OP1-import-counts-a-pair-twice.md) | Importing from an HA standby makes a healthy pair count twice |
| [OP2](bug-OP2-import-of-receivers.md) | The import of Thanos Receive's blocks mixes replicas within a histogram |
| [OP3](bug-OP3-import-overtakes-a-sender.md) | An import overtakes the elected sender |
| [OP4](bug-OP4-import-doubles-slow-scrapes.md) | The import doubles a pair's jobs that are scraped rarely |
| [OP5](bug-OP5-old-backup-command.md) | An old command's backup of a split cluster cannot be restored |
| [OP6](bug-OP6-import-after-a-deletion.md) | An import after a deletion sends nothing |
| [OP7](bug-OP7-cut-remote-read.md) | A remote read that is cut short passes for whole |
| [OP8](bug-OP8-restore-across-a-split.md) | `restore` leaves out a shard that has split off since the backup |
| [OP9](bug-OP9-raised-retention-shows-some-shards.md) | A retention that is raised as the day of grace ends shows some shards |
| [OP10](bug-OP10-restore-shortens-retention.md) | Restoring shard 0 shortens the other shards' retention |
| [OP11](bug-OP11-undo-across-a-split.md) | A rollback past a split could not be undone as the manual says |
| [OP12](bug-OP12-import-revives-deleted.md) | The import of a WAL brings a deleted series back |
| [OP13](bug-OP13-restore-of-few-shards.md) | `restore --dir` refuses a backup of under three shards |
| [OP14](bug-OP14-plain-arm64-build.md) | A plain arm64 build served other bytes beside amd64 nodes |
| [OU1](bug-OU1-deleting-a-group-deletes-its-namespace.md) | Deleting the group `/` deleted its whole namespace |
| [OU2](bug-OU2-remote-read-out-of-order.md) | Remote read came out of order, so a Prometheus counted series twice |
| [OU4](bug-OU4-remote-read-ignored-hints.md) | Remote read ignored its hints |
| [OU6](bug-OU6-chart-rules-and-tenants.md) | With `--tenants`, the chart's rule files run for a tenant named `rules` |
| [OU7](bug-OU7-resent-exemplars.md) | Resent exemplars crowded out the rest |
| [PA2](bug-PA2-a-lone-server-with-failing-targets.md) | A lone sender's `up` can still get a stale marker |
| [PA3](bug-PA3-a-deletion-takes-part-of-a-series-that-is-set-aside.md) | A deletion with start and end took a part of a series that was set aside |
| [PA4](bug-PA4-a-new-standby-takes-a-returning-alert.md) | A new standby took an alert that fired again |
| [PA5](bug-PA5-a-shorter-late-window-seals-what-is-set-aside.md) | A shorter late window sealed HA samples that were set aside |
| [PG1](bug-PG1-the-page-misleads.md) | The page misled in five small ways |
| [PR1](bug-PR1-a-slow-stretch-hid-a-standby.md) | A slow leader's stretch hid a standby's last samples |
| [PS1](bug-PS1-many-sites-stalled-a-shard.md) | HA pairs of many sites stalled a shard |
| [PS2](bug-PS2-scrapes-of-many-tenants-pass-the-memory-limit.md) | Scrapes of many tenants' metrics took a query node past its memory limit |
| [PS5](bug-PS5-a-scrape-times-out-in-its-queue.md) | A scrape of /metrics ran out of time while it waited for its turn |
| [RE23](bug-RE23-no-alert-names-two-unrelated-senders.md) | No alert named two unrelated senders that hide each other |
| [PU1](bug-PU1-overlapping-purges-starve-each-other.md) | Overlapping purges starved each other |
| [PU2](bug-PU2-a-purge-left-cached-labels.md) | A purge left cached labels that no deletion had found |
| [RC2](bug-RC2-503-names-no-shard.md) | With tenants, the 503 for a lost shard named none |
| [RD1](bug-RD1-a-refusal-dropped-other-series-exemplars.md) | One refused sample dropped the exemplars of other series |
| [RD2](bug-RD2-an-exemplar-from-before-a-deletions-start.md) | An exemplar from before a deletion's `start` came back |
| [RD4](bug-RD4-a-dead-senders-future-turn.md) | A dead sender's fast timestamps made the survivor lose scrapes |
| [RD5](bug-RD5-a-refused-series-doubles-its-target.md) | One series that was too new doubled its target |
| [RD6](bug-RD6-a-backlog-passes-a-tenants-limit.md) | A backlog passed a tenant's limit on series |
| [RD7](bug-RD7-a-late-standby-with-fast-timestamps.md) | A late standby's fast timestamps were stored beside the holder's |
| [RE1](bug-RE1-a-stall-cuts-a-hole-in-a-lasting-series.md) | A stall of the preferred HA sender cut a hole in its own series |
| [RE2](bug-RE2-idle-series-over-a-limit-fill-the-book.md) | Idle series over a limit kept an HA standby on 503 |
| [RE3](bug-RE3-parcels-wait-for-a-write.md) | Samples that were set aside waited for an HA sender's next write |
| [RE4](bug-RE4-a-plea-undoes-a-deletion.md) | A standby's held-up write brought deleted series back |
| [RE5](bug-RE5-a-guessed-cluster-version.md) | A query node with an empty folder took writes under a guessed cluster version |
| [RE5](bug-RE5-a-new-query-node-gives-a-sender-its-old-name.md) | A query node on an empty folder made a sender its own standby |
| [RE6](bug-RE6-version-file-had-no-checksum.md) | One flipped bit in `version.json` kept a query node down |
| [RF1](bug-RF1-reads-of-metadata-stall-writes.md) | Reads of metadata stalled writes |
| [RF2](bug-RF2-a-pair-that-restarts-together-loses-samples.md) | A pair that restarted together lost samples of one sender's series |
| [RF3](bug-RF3-removed-groups-stay-in-memory.md) | Removed rule groups took a node past its memory limit |
| [RF4](bug-RF4-escaped-annotations-pass-the-memory-limit.md) | Listing alerts took their node past its memory limit |
| [RG1](bug-RG1-trials-of-namesakes-pass-the-memory-limit.md) | Renaming a file of namesakes took a node past its memory limit |
| [RG3](bug-RG3-a-twins-gap-drops-a-senders-series.md) | One sender's series is dropped if its twin has a gap |
| [RP1](bug-RP1-an-empty-store-was-ready-without-a-shard.md) | An empty store was ready without the shards that had split off |
| [RQ1](bug-RQ1-a-move-in-two-quick-steps-leaves-a-marker.md) | A rule that was moved by two quick calls got a stale marker |
| [RQ2](bug-RQ2-a-move-by-a-restart-ends-an-absent-series.md) | A rule that was moved by a restart got a stale marker on a series that was briefly absent |
| [RQ3](bug-RQ3-undoing-a-move-pages-again.md) | Undoing a move by a restart paged for an alert that had been resolved |
| [RQ4](bug-RQ4-a-takeover-forgets-an-absence.md) | A takeover forgot that a group had been gone |
| [RQ6](bug-RQ6-undoing-a-rename-pages-twice.md) | Undoing a rename paged twice for one incident |
| [RQ8](bug-RQ8-a-failing-rule-repeats-a-deleted-alert.md) | A deleted alert fired without end if its group returned with a rule that failed |
| [RS1](bug-RS1-a-new-group-with-an-offset-is-silent.md) | A new group with a large offset was silent after a namesake was removed |
| [RS2](bug-RS2-unloaded-alerts-are-withdrawn.md) | A slow Alertmanager lost the alerts of a bad file |
| [RS3](bug-RS3-one-node-has-the-only-copy.md) | One node had the only copy of a bad file's alerts |
| [RS5](bug-RS5-a-removed-query-node-keeps-its-groups.md) | A query node that was removed from the topology kept its rule groups |
| [RU1](bug-RU1-a-bystander-resolves-an-alert.md) | A cut-off node that had not owned a group resolved its firing alert |
| [RU2](bug-RU2-an-edit-by-a-restart-counts-twice.md) | An edit that came by a restart counted series twice beside a namesake |
| [RU3](bug-RU3-a-move-by-a-restart-runs-nowhere.md) | A moved rule ran nowhere if its file came by a restart |
| [RU5](bug-RU5-a-group-removed-by-a-restart-pages.md) | A group that was removed by a restart paged for its absence when it returned |
| [RU7](bug-RU7-offset-and-labels-read-twice.md) | An edit of both offset and labels read times twice |
| [RU8](bug-RU8-alerts-missing-without-a-warning.md) | `/api/v1/alerts` left out firing alerts without a warning |
| [RU9](bug-RU9-info-runs-ahead.md) | A rule with `info()` ran ahead of the rule that records `target_info` |
| [RU10](bug-RU10-an-old-queue-overtakes.md) | An old owner's queue undid the new owner's news |
| [RU11](bug-RU11-an-edit-beside-a-new-namesake.md) | An edit counted series twice if a namesake was added with it |
| [RU12](bug-RU12-an-alert-adopts-its-old-self.md) | An alert that lost a label by a restart adopted its old self |
| [RU13](bug-RU13-a-quick-return-fires-again.md) | A deleted alert was sent as firing if its group returned within the retirement |
| [RU14](bug-RU14-a-shorter-interval-pages-for-the-past.md) | Shortening an interval evaluated the past |
| [SG1](bug-SG1-bytes-depend-on-fma.md) | `exp` and `^` gave other bytes on amd64 without FMA |
| [SG2](bug-SG2-resent-backfill.md) | A large backfill cannot be finished by a resend |
| [SG3](bug-SG3-a-purge-stops-after-a-full-disk.md) | A purge that met a full disk does not go on |
| [SH1](bug-SH1-a-stale-parameter.md) | A range function took its parameter stale, and its samples fresh |
| [SH2](bug-SH2-an-error-from-before-a-deletion.md) | A query after a deletion got an error that named the deleted series |
| [SH3](bug-SH3-cached-histograms-pass-the-memory-limit.md) | Cached sums of histograms took a query node past its memory limit |
| [SH4](bug-SH4-on-time-partials-pass-the-memory-limit.md) | On-time partials took a query node past its memory limit |
| [SM2](bug-SM2-a-deletion-skips-a-replica.md) | A deletion beside an old topology got 204, and the series still showed |
| [SM3](bug-SM3-other-peoples-files.md) | A query node deleted files that it did not write |
| [SM4](bug-SM4-the-purge-misses-a-snapshot.md) | The purge misses the snapshots of a failed backup |
| [SN1](bug-SN1-a-lone-site-beside-a-large-pair.md) | A lone site loses the first scrapes of new targets |
| [SN2](bug-SN2-sites-behind-a-relay.md) | Behind a relay, a site loses its rules' results while a replica is down |
| [SN3](bug-SN3-backlog-doubled-a-pair.md) | After a backlog, two senders were stored in one series |
| [SN4](bug-SN4-sweeps-ended-others-series.md) | Sweeps ended series that no HA sender wrote |
| [SN5](bug-SN5-both-pairs-of-labels.md) | A series with both pairs of HA labels merged two replicas |
| [SN6](bug-SN6-a-new-shard.md) | A new shard loses the first scrapes of new targets |
| [SN7](bug-SN7-a-pair-without-up-that-differs-in-one-series.md) | One differing series parts a pair without `up` everywhere |
| [SN8](bug-SN8-alerts-at-several-intervals.md) | A healthy pair's firing alerts vanish |
| [SN9](bug-SN9-lone-sender-got-markers.md) | A sender with no twin got stale markers |
| [TL1](bug-TL1-a-deletion-by-a-list-kills-the-query-node.md) | A deletion by a list of values kills the query node |
| [TN1](bug-TN1-tenants-shared-senders.md) | Tenants whose HA senders had the same names lost series |
| [TN2](bug-TN2-raw-reads-give-series-twice.md) | After a split, reads of raw samples gave series twice |
| [TN3](bug-TN3-one-tenants-groups-unload-anothers.md) | One tenant's rule groups unloaded another's at a restart |
| [TN4](bug-TN4-a-late-sample-refuses-series-under-the-limit.md) | A tenant far under its limit got 400 for new series |
| [TN5](bug-TN5-a-stopped-rule-revives-a-deleted-series.md) | A rule's stale marker brought a deleted series back |
| [TN6](bug-TN6-parcels-outlive-a-deletion.md) | Samples that were set aside appear after their series was deleted |
| [TN7](bug-TN7-switching-tenants-on-restarts-alerts.md) | Switching `--tenants` on set firing alerts back to pending |
| [TN9](bug-TN9-the-purge-leaves-past-alerts.md) | The purge left the labels of any alert that was ever pending |
| [TN10](bug-TN10-the-purge-misses-the-other-half.md) | The purge misses the index of a split's other half |
| [TN11](bug-TN11-stored-groups-pass-a-stores-memory-limit.md) | Stored rule groups took a store past its memory limit |
| [TN12](bug-TN12-single-tenant-mixes-rule-groups.md) | Under a bare `--single-tenant`, one tenant could read and replace another's rule groups |
| [TN13](bug-TN13-a-hidden-metric-passes-a-tenants-limit.md) | A hidden metric passed a tenant's limit |
| [TN14](bug-TN14-pages-of-rules-never-end.md) | Pages of `/api/v1/rules` for several tenants never ended |
| [TN15](bug-TN15-exemplars-of-a-kept-series.md) | A deletion dropped the exemplars of a series that it left alone |
| [U3](bug-U3-an-otlp-request-passed-the-memory-limit.md) | An OTLP request took a node past its memory limit (not seen again) |
| [UP1](bug-UP1-restore-ends-the-day-of-grace.md) | A restored shard 0 deleted history by the backup's retention |
| [UP2](bug-UP2-backfill-after-a-parents-restore.md) | Backfills failed after a parent was restored beside its child |
| [UP3](bug-UP3-restore-lowers-the-cluster-version.md) | A restore left part of a cluster at an earlier cluster version |
| [UP4](bug-UP4-two-releases-restore-one-backup.md) | Stores that two releases had restored never agreed across a split |
| [UP5](bug-UP5-restored-child-before-its-birth.md) | A restore began a child that its parent had yet to bear |
| [UP6](bug-UP6-a-sender-renamed-at-the-upgrade.md) | A sender with both pairs of labels lost scrapes at `--finish` |
| [UQ1](bug-UQ1-alerts-start-over-after-a-slow-backup.md) | After the restore of a slow backup, firing alerts started over |
| [UQ2](bug-UQ2-a-deletion-failed-other-writes-during-an-upgrade.md) | During an upgrade, a deletion failed writes of other series |
| [UQ3](bug-UQ3-a-deletion-passed-over-version-2s-parcels.md) | Until an upgrade was finished, samples that were set aside brought a deleted series back |
| [UQ4](bug-UQ4-a-region-in-an-errors-body.md) | A bucket's region was not followed if only an error's body named it |
| [UW1](bug-UW1-a-restored-shard-obeys-old-floors.md) | A restored shard deleted history inside retention |
| [UW2](bug-UW2-slow-backup-lacks-parcels.md) | A slow backup lacks samples that were set aside |
| [UW6](bug-UW6-a-runbook-left-out-a-step.md) | The runbook for three lost disks left out a step |
| [VF1](bug-VF1-a-deleted-alert-fires-beside-an-old-bad-file.md) | A deleted alert went on firing beside a file that was bad already |
| [VF2](bug-VF2-a-replaced-node-keeps-groups-that-its-successor-lacks.md) | A replaced query node went on with each group that its successor lacked |
| [VF3](bug-VF3-a-marker-takes-a-backlogs-time.md) | A sweep's marker took the time of a backlog's sample, which was refused |
| [VR1](bug-VR1-a-series-that-spans-the-standbys-turn.md) | A lasting series that begins just before a short takeover loses its first samples |
| [VR2](bug-VR2-a-reader-overtakes-as-an-outage-ends.md) | A group overtook its source as an outage ended |
| [VU1](bug-VU1-a-held-deletion-takes-newer-series.md) | A deletion that was held up took newer series |
| [VU2](bug-VU2-a-slow-backup-spans-a-floor.md) | A slow backup has an expired hour for only some shards |
| [VU3](bug-VU3-a-restore-by-threes-loses-history.md) | A restore by threes lost history, unless retention was raised first |
| [WH1](bug-WH1-a-slow-deletion-takes-newer-series.md) | A deletion that was cut off between two steps took newer series |
| [WH2](bug-WH2-a-held-deletion-forgets-a-newer-target.md) | A deletion that was held up forgot a newer HA target |
| [WH3](bug-WH3-a-holders-late-marker-passes-for-its-targets-end.md) | Targets that ended as the elected vmagent died showed for 5 minutes |
| [WH4](bug-WH4-a-second-restart-in-a-handback.md) | A second restart in a handback left a state beside its successors |
| [WH5](bug-WH5-a-prolonged-turn-drops-an-heirs-first-samples.md) | A prolonged turn dropped more first samples of the heir's own series |
| [WH6](bug-WH6-an-upgrade-in-a-failed-handback.md) | An upgrade that was finished in a failed handback counted a state twice |
| [WH7](bug-WH7-a-held-deletion-drops-newer-exemplars.md) | A deletion that was cut off at its end dropped newer exemplars |
| [WR1](bug-WR1-a-source-that-stopped-before-its-mark.md) | An alert was still resolved if its source had stopped before its mark |
| [WR2](bug-WR2-an-alert-never-ends-beside-an-unrelated-bad-file.md) | An alert never ended beside an unrelated bad file |
| [WR4](bug-WR4-starved-alerts-slow-their-rule.md) | Alerts that were kept for a bad file slowed their rule |
| [WR5](bug-WR5-many-namesakes-leave-one-group.md) | Moving over 32 namesakes out of one group cut holes in their series |
| [WR6](bug-WR6-a-source-with-a-large-offset.md) | An alert on a source with a large offset was resolved beside that source's bad file |
| [WR7](bug-WR7-an-alert-is-kept-though-its-source-runs.md) | An alert did not end while a replaced node still recorded its source |
| [WT1](bug-WT1-a-raise-in-an-unfinished-upgrade.md) | In an unfinished upgrade, a raise after a restore showed only some shards |
| [WT2](bug-WT2-a-raise-beside-an-empty-first-shard.md) | A raise showed shards that were restored with an empty shard 0 |
| [WT3](bug-WT3-a-raise-while-the-first-shard-elects.md) | A raise went unchecked while shard 0 had no leader |
| [XL1](bug-XL1-a-slow-deletion-keeps-undated-exemplars.md) | A slow deletion kept the exemplars from before an upgrade's finish |
| [K63](bug-K63-rules-lost-at-a-restart-and-no-retries.md) | A restart could end live alerts, and a failed notification was not tried again |
| [RL2](bug-RL2-many-removed-groups-end-early.md) | The series of many removed groups ended early |
| [RN2](bug-RN2-an-unedited-alert-without-its-definition.md) | An unedited alert does not make up for a stop if its stored definition is not found |
| [RQ5](bug-RQ5-a-group-removed-beside-a-bad-file-stays.md) | A group that was removed beside a bad file, or with `--rule-files`, was never retired |
| [RQ7](bug-RQ7-a-renamed-group-records-among-old-results.md) | A group that was renamed and edited at once recorded among its old results |
| [RS4](bug-RS4-readers-of-a-bad-file-go-on.md) | Rules that read a bad file's results go on without them |
| [VF4](bug-VF4-many-namesakes-that-move-get-stale-markers.md) | Moving over 32 rules of one name cut holes in their series |
| [WR3](bug-WR3-alerts-on-a-bad-files-alerts.md) | Alerts on a bad file's `ALERTS` were resolved, or paged |
| [RG6](bug-RG6-a-long-stress-passes-the-memory-limit.md) | Very large rules take query nodes past their memory limit |

## Open bugs and limits

Most have [a test that is expected to fail](../test/known/README.md). Many were mended in part, so a title may name the fix. The entry then ends with what remains.

| Id | Entry |
| --- | --- |
| [A5](bug-A5-a-power-cut-and-a-store-that-stays-away.md) | All stores lose power, and one does not return |
| [A6](bug-A6-two-voters-need-both.md) | A store dies just before one that was long away returns |
| [A7](bug-A7-a-lone-replica-answers-for-30-s.md) | After 30 s a lone replica answers only for what it has sealed |
| [AV4](bug-AV4-an-owner-refuses-for-its-own-links.md) | An owner with slow links refuses another node's panels (mended in part) |
| [AX2](bug-AX2-timeouts-near-the-top-rate.md) | Near 10,000 queries a second, requests timed out |
| [B15](bug-B15-abandoned-panels-keep-their-turns.md) | Panels that were abandoned on the stores keep their turns (mended in part) |
| [B16](bug-B16-late-refusals-on-slow-stores.md) | A few refusals of a surge come after 25 s |
| [B18](bug-B18-an-incident-costs-other-users-panels.md) | An incident costs other users their panels |
| [B19](bug-B19-a-cold-cache-fails-requests.md) | Requests fail while a cold cache fills |
| [B20](bug-B20-a-mild-surge-is-answered-late.md) | A mild surge of very heavy queries is answered late |
| [BS3](bug-BS3-a-large-rule-file-waits-for-reads.md) | A large rule file that is edited waits for clients' reads (mended in part) |
| [BV7](bug-BV7-a-peers-smaller-calls-are-not-reserved.md) | Whoever has a node's key can take another past its memory limit |
| [BX1](bug-BX1-a-full-node-cannot-judge-a-message.md) | A full node cannot judge a message |
| [CB1](bug-CB1-a-backfill-holds-up-the-purge-of-cold-days.md) | A backfill holds up the purge of cold days |
| [DX2](bug-DX2-one-requests-series-count-together.md) | One request's new series counted together, whatever their times |
| [E5](bug-E5-replay-a-mean-of-a-few-values.md) | A mean of a few values has Prometheus's last bit |
| [FB1](bug-FB1-a-deletion-that-is-cut-short-leaves-metadata.md) | A deletion that is cut short leaves metadata |
| [FB2](bug-FB2-a-paused-node-keeps-exemplars-without-a-series.md) | A paused node keeps deleted exemplars whose series has no sample |
| [FB3](bug-FB3-a-refused-series-leaves-metadata.md) | A refused series' metadata outlasts its deletion |
| [GM2](bug-GM2-a-folder-that-is-put-back-loses-its-last-write.md) | A folder that is put back loses its last writes (mended in part) |
| [GU5](bug-GU5-a-copy-with-a-gap.md) | A copy whose log begins beyond its samples loads only the samples (mended in part) |
| [GU6](bug-GU6-a-full-store-that-was-long-away.md) | A nearly full store that was long away needs an operator |
| [GW7](bug-GW7-resize-removes-a-store-that-is-down.md) | `fanout resize` removed a store that was down, and left its samples |
| [GY3](bug-GY3-a-dead-retired-store-holds-up-splits.md) | A dead, retired store holds up splits (mended in part) |
| [H3](bug-H3-init-asks-every-store.md) | A new shard waits for every store, and query nodes remember its root |
| [H9](bug-H9-let-query-nodes-bear-witness-to-the-time.md) | Two wrong clocks sealed the future |
| [H12](bug-H12-one-bound-of-retention.md) | A change of retention gave sums of only some shards |
| [H19](bug-H19-remember-what-two-old-disks-lack.md) | What two old disks lack is noticed by whoever remembers it |
| [H21](bug-H21-go-by-the-shards-own-stores.md) | A query node goes by the log of a shard's own stores |
| [HL1](bug-HL1-a-leader-whose-scrapes-keep-failing.md) | A target that the leader keeps failing to scrape reads as no one sender |
| [HL2](bug-HL2-brief-series-of-an-undeclared-site.md) | A brief series is hidden behind a leader that scrapes other targets |
| [HL3](bug-HL3-a-slow-pairs-takeover.md) | A takeover in a slow pair left too long a gap (mended, but for intervals of minutes) |
| [HT2](bug-HT2-a-stale-memory-stops-a-new-node.md) | A stale memory makes a new query node refuse a sound shard |
| [HR1](bug-HR1-a-stored-label-becomes-a-replica-label.md) | For 5 minutes after a stored label becomes a replica label, a sum that selects by it counts each series twice |
| [FT3](bug-FT3-one-rename-overtakes-another.md) | A rule runs twice while one rename overtakes another |
| [FT4](bug-FT4-a-rule-leaves-a-file-that-goes-bad.md) | A rule runs twice after it has left a file that went bad |
| [HW3](bug-HW3-a-standbys-exemplars-are-kept.md) | A standby's exemplars are kept if its scrape is larger than a request |
| [HW4](bug-HW4-a-sweep-hides-series-of-another-phase.md) | A handover hides series that are out of step with their target |
| [HX3](bug-HX3-a-read-names-its-histories.md) | A read names the histories that it is meant for |
| [HY3](bug-HY3-a-dead-senders-alert-is-not-swept.md) | What only a dead sender had was not swept |
| [HY4](bug-HY4-a-lasting-version-counts-twice.md) | A lasting version counts twice (mended for alerts, open otherwise) |
| [HY6](bug-HY6-first-samples-at-a-takeover.md) | A lasting series of the standby loses its first samples at a takeover (partly open) |
| [HZ4](bug-HZ4-a-sweep-cuts-holes-in-pods-that-ended.md) | A sweep cuts holes in the backlog of pods that ended during a cut |
| [HZ5](bug-HZ5-a-restarted-standby-doubles-a-result.md) | A restart of the standby doubles a rule's result |
| [I15](bug-I15-what-labels-and-times-cannot-tell.md) | What labels and times cannot tell |
| [IX4](bug-IX4-what-only-the-standby-saw.md) | A series that only the standby saw, and briefly, is dropped |
| [JL2](bug-JL2-a-brief-state-that-spans-a-handover.md) | A brief state that one sender sees on both sides of a handover counts twice |
| [JL3](bug-JL3-a-sweep-spares-a-series-that-another-target-lists.md) | A sweep spares a series that was first taken for another target's |
| [K2](bug-K2-a-sender-behind-an-isolated-query-node.md) | The seal passes a sender whose only query node is cut off |
| [K4](bug-K4-a-stuck-queue-and-a-death.md) | A stuck queue left a hole if its sender died |
| [K6](bug-K6-fence-writes-from-before-a-deletion.md) | A paused query node brought deleted series back |
| [K7](bug-K7-a-small-pair-counts-as-unrelated.md) | A small pair with targets of its own can count a result twice |
| [K8](bug-K8-a-new-standby-that-shares-nothing.md) | A new standby that long shares nothing counts beside its twin |
| [K14](bug-K14-an-upgrade-fails-queries.md) | A rolling upgrade fails queries |
| [K15](bug-K15-an-incident-without-a-zone.md) | At 150 million series, an incident without a zone misses its limits |
| [K17](bug-K17-late-answers-beside-pausing-stores.md) | Answers were late beside pausing stores |
| [K18](bug-K18-a-late-503-for-a-lost-shard.md) | The 503 for a lost shard came after over 2 s |
| [K24](bug-K24-exemplars-are-lost-at-a-restart.md) | A query node's restart lost its exemplars |
| [K25](bug-K25-a-machine-restored-with-its-memory.md) | A store that is restored with its memory takes its old disk for current |
| [K28](bug-K28-refusals-that-hold-no-seal.md) | The seal passes a sender that is refused for its own fault |
| [K29](bug-K29-a-write-at-the-edge-of-the-late-window.md) | The seal can pass a write that waits at the edge of the late window |
| [K31](bug-K31-a-new-pair-with-a-long-interval.md) | A new pair with a long interval reads as both senders at first |
| [K33](bug-K33-import-with-a-wrong-label.md) | An import succeeds with a forgotten or mistyped label |
| [K37](bug-K37-a-reader-does-not-wait.md) | A rule may record from another group's previous result |
| [K38](bug-K38-a-firing-that-is-held-up.md) | A firing that is held up on its way can undo an end |
| [K43](bug-K43-two-releases-answer-a-sealed-window-differently.md) | Query nodes of two releases can answer a sealed window differently |
| [K45](bug-K45-a-cut-hand-over-blocked-other-splits.md) | A hand-over that was cut short blocked other splits (mended in part) |
| [K49](bug-K49-a-rollback-during-finish.md) | A node that is rolled back during `--finish` stops at that entry (not mended) |
| [K52](bug-K52-what-a-running-node-kept-of-a-deleted-series.md) | Running nodes kept deleted labels after the purge |
| [K55](bug-K55-a-cut-web-config-passes-for-whole.md) | A web config that was cut short before a start passed for a whole one |
| [K57](bug-K57-other-stalls-of-writes.md) | Three rare faults stall writes for over 5 s (the longest is mended) |
| [K58](bug-K58-the-wrong-status-at-the-edge-of-an-overload.md) | The wrong status at the edge of an overload (mended in part) |
| [K59](bug-K59-a-slow-query-loses-every-pin.md) | A slow query beside a flood of writes gets 503 (mended in part) |
| [K60](bug-K60-no-hand-off-with-tenants.md) | With `--tenants` or OTLP, a query node that is short of cores holds up its senders (mended) |
| [K61](bug-K61-reads-that-hang-unnoticed.md) | A store whose reads hang unnoticed is hedged late (mended in part) |
| [LF2](bug-LF2-a-rename-with-a-larger-offset.md) | A renamed group could still record among its old results |
| [LY2](bug-LY2-a-query-node-keeps-state.md) | A query node keeps what it cannot compute again |
| [MV2](bug-MV2-backfills-fail-while-a-shard-moves.md) | Backfills and deletions fail while a shard moves (partly open) |
| [MV3](bug-MV3-deletions-fail-while-a-zone-restarts.md) | Deletions fail while a zone restarts (partly open) |
| [NF3](bug-NF3-a-sweep-cuts-a-hole-in-a-backlog.md) | The sweep of a sender that was only cut off left holes |
| [NF6](bug-NF6-last-samples-after-a-handover.md) | A handover loses the last samples of one sender's series |
| [OH1](bug-OH1-spans-without-buckets.md) | A histogram whose spans have no bucket fails some queries |
| [OU3](bug-OU3-standby-reads-its-twin.md) | A standby that reads back gets its twin's samples, and wrong rates |
| [OU5](bug-OU5-shards-moved-before-query-nodes-had-the-file.md) | Shards moved before a query node had the file |
| [PA1](bug-PA1-a-pair-without-up.md) | A series that lives only within a takeover is never stored |
| [PA6](bug-PA6-a-relay-joins-two-sites-rules.md) | A relay makes one target of two sites' rules |
| [PX3](bug-PX3-the-fixes-overload-one-machine.md) | The fixes overload the one-machine set-up (mended in part) |
| [Q9](bug-Q9-parts-of-one-age.md) | A read catches up with the stores, and a step is stale only on a busy node |
| [QN1](bug-QN1-a-sum-warns-in-its-own-order.md) | A sum warns in its own order, not in the query's |
| [R16](bug-R16-compare-a-sender-with-itself.md) | A sender is compared only with itself |
| [R18](bug-R18-take-back-what-was-repeated.md) | A node takes back what it repeated |
| [R19](bug-R19-catch-up-while-gaining.md) | A group catches up for as long as it gains |
| [RC1](bug-RC1-last-replica-stops-after-24-s.md) | The last replica stops answering for the present after 24 s |
| [RD3](bug-RD3-a-refused-sample-from-a-paused-node.md) | A sample that got 400 for a limit on series appeared later |
| [RD8](bug-RD8-rules-after-a-restart-on-fast-clocks.md) | After a restart on fast clocks, rules recorded the future |
| [RE21](bug-RE21-rules-are-weaker-at-version-3.md) | Rules are weaker than in 0.3.0 until the upgrade is finished |
| [RE22](bug-RE22-a-group-moves-to-a-bad-file.md) | Alerts resolve when their group moves to a bad file |
| [RE24](bug-RE24-a-slow-series-of-one-sender.md) | A slow series that only one sender has was hidden, and its first samples still are |
| [RG2](bug-RG2-a-deletion-gives-pairs-503.md) | Any deletion gave healthy HA pairs 503, and held the seal |
| [RM1](bug-RM1-relabelled-series-merge-across-nodes.md) | Relabelling merges series that reach different query nodes |
| [RR1](bug-RR1-a-nodes-own-rule-file-waits-for-ever.md) | A node's own rule file waited for ever (partly open) |
| [RR2](bug-RR2-bad-releases-in-a-row.md) | A rule stopped or ran twice after bad releases in a row (partly open) |
| [RU4](bug-RU4-a-moved-rule-gets-a-stale-marker.md) | A moved rule's series got a stale marker |
| [RV7](bug-RV7-one-of-two-groups-goes-first.md) | After a hole, one of two groups that read each other finds no result of the other |
| [RX5](bug-RX5-rules-wait-out-a-correction-backwards.md) | Alerts go on after a correction of the clocks backwards |
| [S20](bug-S20-a-store-that-lies.md) | A store that lies is believed |
| [SM1](bug-SM1-remember-receipts-and-strong-reads.md) | A query node did not remember what it had acknowledged or served |
| [T10](bug-T10-reads-beside-a-full-machine-are-slow.md) | Reads beside a full machine are slow on some seeds |
| [TX5](bug-TX5-a-very-slow-disk-beside-a-dead-store.md) | A very slow disk beside a dead store kept changing the leader (mended in part) |
| [UW3](bug-UW3-import-of-deleted-series.md) | An import of deleted series from the standby stores nothing, and says that it is finished |
| [UW4](bug-UW4-a-restored-first-shard-shows-deleted-hours.md) | A restored shard 0 shows hours that the others have deleted |
| [UW5](bug-UW5-a-purge-leaves-an-older-targets-label.md) | A purge leaves a label of an HA target that began under 0.2.0 (partly open) |
| [WH8](bug-WH8-a-scrape-that-is-stored-in-part.md) | After a scrape that was stored in part, a state counted beside its successor (partly open) |
| [XL2](bug-XL2-a-target-that-ends-in-a-handback.md) | A target that ends in a handback's gap is hidden before its last stored scrape |
| [XL3](bug-XL3-a-replaced-state-counts-twice-in-a-handback.md) | In a handback of a vmagent pair, a replaced state counts twice |
| [XL4](bug-XL4-a-raise-while-restored-stores-are-stopped.md) | A raise of retention while the restored stores are stopped goes unchecked |
