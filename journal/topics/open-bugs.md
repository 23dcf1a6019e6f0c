# Open bugs and limits

[Known issues](../../docs/known-issues.md) says how each shows today. These entries say what was tried. Many were mended in part, so a title may name the fix.

- [A5](../bug-A5-a-power-cut-and-a-store-that-stays-away.md) All stores lose power, and one does not return
- [A6](../bug-A6-two-voters-need-both.md) A store dies just before one that was long away returns
- [AV4](../bug-AV4-an-owner-refuses-for-its-own-links.md) An owner with slow links refuses another node's panels (mended in part)
- [AX2](../bug-AX2-timeouts-near-the-top-rate.md) Near 10,000 queries a second, requests timed out
- [B15](../bug-B15-abandoned-panels-keep-their-turns.md) Panels that were abandoned on the stores keep their turns (mended in part)
- [B16](../bug-B16-late-refusals-on-slow-stores.md) A few refusals of a surge come after 25 s
- [B18](../bug-B18-an-incident-costs-other-users-panels.md) An incident costs other users their panels
- [B19](../bug-B19-a-cold-cache-fails-requests.md) Requests fail while a cold cache fills
- [B20](../bug-B20-a-mild-surge-is-answered-late.md) A mild surge of very heavy queries is answered late
- [BS3](../bug-BS3-a-large-rule-file-waits-for-reads.md) A large rule file that is edited waits for clients' reads (mended in part)
- [BV7](../bug-BV7-a-peers-smaller-calls-are-not-reserved.md) Whoever has a node's key can take another past its memory limit
- [BX1](../bug-BX1-a-full-node-cannot-judge-a-message.md) A full node cannot judge a message
- [CB1](../bug-CB1-a-backfill-holds-up-the-purge-of-cold-days.md) A backfill holds up the purge of cold days
- [E5](../bug-E5-replay-a-mean-of-a-few-values.md) A mean of a few values has Prometheus's last bit
- [GU6](../bug-GU6-a-full-store-that-was-long-away.md) A nearly full store that was long away needs an operator
- [H3](../bug-H3-init-asks-every-store.md) A new shard waits for every store, and query nodes remember its root
- [H9](../bug-H9-let-query-nodes-bear-witness-to-the-time.md) Two wrong clocks sealed the future
- [H19](../bug-H19-remember-what-two-old-disks-lack.md) What two old disks lack is noticed by whoever remembers it
- [H21](../bug-H21-go-by-the-shards-own-stores.md) A query node goes by the log of a shard's own stores
- [HL1](../bug-HL1-a-leader-whose-scrapes-keep-failing.md) A target that the leader keeps failing to scrape reads as no one sender
- [HL2](../bug-HL2-brief-series-of-an-undeclared-site.md) A brief series is hidden behind a leader that scrapes other targets
- [HL3](../bug-HL3-a-slow-pairs-takeover.md) A takeover in a slow pair left too long a gap (mended, but for intervals of minutes)
- [HR1](../bug-HR1-a-stored-label-becomes-a-replica-label.md) For 5 minutes after a stored label becomes a replica label, a sum that selects by it counts each series twice
- [HT2](../bug-HT2-a-stale-memory-stops-a-new-node.md) A stale memory makes a new query node refuse a sound shard
- [HY4](../bug-HY4-a-lasting-version-counts-twice.md) A lasting version counts twice (mended for alerts, open otherwise)
- [HY6](../bug-HY6-first-samples-at-a-takeover.md) A lasting series of the standby loses its first samples at a takeover (partly open)
- [HZ5](../bug-HZ5-a-restarted-standby-doubles-a-result.md) A restart of the standby doubles a rule's result
- [I15](../bug-I15-what-labels-and-times-cannot-tell.md) What labels and times cannot tell
- [IX4](../bug-IX4-what-only-the-standby-saw.md) A series that only the standby saw, and briefly, is dropped
- [K2](../bug-K2-a-sender-behind-an-isolated-query-node.md) The seal passes a sender whose only query node is cut off
- [K4](../bug-K4-a-stuck-queue-and-a-death.md) A stuck queue left a hole if its sender died
- [K15](../bug-K15-an-incident-without-a-zone.md) At 150 million series, an incident without a zone misses its limits
- [K17](../bug-K17-late-answers-beside-pausing-stores.md) Answers were late beside pausing stores
- [K18](../bug-K18-a-late-503-for-a-lost-shard.md) The 503 for a lost shard came after over 2 s
- [K25](../bug-K25-a-machine-restored-with-its-memory.md) A store that is restored with its memory takes its old disk for current
- [K33](../bug-K33-import-with-a-wrong-label.md) An import succeeds with a forgotten or mistyped label
- [K38](../bug-K38-a-firing-that-is-held-up.md) A firing that is held up on its way can undo an end
- [K45](../bug-K45-a-cut-hand-over-blocked-other-splits.md) A hand-over that was cut short blocked other splits (mended in part)
- [K49](../bug-K49-a-rollback-during-finish.md) A node that is rolled back during `--finish` stops at that entry (not mended)
- [K55](../bug-K55-a-cut-web-config-passes-for-whole.md) A web config that was cut short before a start passed for a whole one
- [K57](../bug-K57-other-stalls-of-writes.md) Three rare faults stall writes for over 5 s (the longest is mended)
- [K58](../bug-K58-the-wrong-status-at-the-edge-of-an-overload.md) The wrong status at the edge of an overload (mended in part)
- [K59](../bug-K59-a-slow-query-loses-every-pin.md) A slow query beside a flood of writes gets 503 (mended in part)
- [K61](../bug-K61-reads-that-hang-unnoticed.md) A store whose reads hang unnoticed is hedged late (mended in part)
- [LY2](../bug-LY2-a-query-node-keeps-state.md) A query node keeps what it cannot compute again
- [MV3](../bug-MV3-deletions-fail-while-a-zone-restarts.md) Deletions fail while a zone restarts (partly open)
- [NF6](../bug-NF6-last-samples-after-a-handover.md) A handover loses the last samples of one sender's series
- [PA1](../bug-PA1-a-pair-without-up.md) A series that lives only within a takeover is never stored
- [PW1](../bug-PW1-the-plan-names-the-wrong-shards.md) the plan names the wrong shards (open)
- [PW2](../bug-PW2-like-stages-each-show-the-sum-of-them-all.md) like stages each show the sum of them all (open)
- [PW3](../bug-PW3-the-bill-is-cut-without-a-word.md) the bill is cut without a word (open)
- [PW4](../bug-PW4-estimates-look-exact.md) estimates look exact (open)
- [PX3](../bug-PX3-the-fixes-overload-one-machine.md) The fixes overload the one-machine set-up (mended in part)
- [R16](../bug-R16-compare-a-sender-with-itself.md) A sender is compared only with itself
- [R18](../bug-R18-take-back-what-was-repeated.md) A node takes back what it repeated
- [RC1](../bug-RC1-last-replica-stops-after-24-s.md) The last replica stops answering for the present after 24 s
- [RE21](../bug-RE21-rules-are-weaker-at-version-3.md) Rules are weaker than in 0.3.0 until the upgrade is finished
- [RE24](../bug-RE24-a-slow-series-of-one-sender.md) A slow series that only one sender has was hidden, and its first samples still are
- [RR1](../bug-RR1-a-nodes-own-rule-file-waits-for-ever.md) A node's own rule file waited for ever (partly open)
- [RR2](../bug-RR2-bad-releases-in-a-row.md) A rule stopped or ran twice after bad releases in a row (partly open)
- [S20](../bug-S20-a-store-that-lies.md) A store that lies is believed
- [SE2](../bug-SE2-a-successor-overtakes-the-marker.md) A relabelled successor's samples are refused if they overtake the marker (open in part)
- [SE5](../bug-SE5-a-query-of-the-present-needs-the-bucket.md) a query of the present needs the bucket (open)
- [SE6](../bug-SE6-posting-dropped-writes-counts-a-pair-twice.md) posting dropped writes counts a pair twice (open)
- [SE9](../bug-SE9-a-full-store-follows-another-ha-leader.md) a full store follows another HA leader (open)
- [T10](../bug-T10-reads-beside-a-full-machine-are-slow.md) Reads beside a full machine are slow on some seeds
- [TX5](../bug-TX5-a-very-slow-disk-beside-a-dead-store.md) A very slow disk beside a dead store kept changing the leader (mended in part)
- [UL2](../bug-UL2-dropped-writes-of-unknown-series.md) dropped writes of series that a copy cannot name are only counted (open)
- [XA5](../bug-XA5-alerts-use-up-the-keys-of-placement.md) Alerts use up the keys of placement (partly fixed)
- [XC4](../bug-XC4-expiry-changes-a-window-inside-retention.md) expiry changes a window inside retention (open)
- [XC6](../bug-XC6-a-failing-bucket-keeps-restored-shards-down.md) a failing bucket keeps restored shards down
- [XK7](../bug-XK7-a-restored-shard-has-another-ha-leader.md) a restored shard has another HA leader (open)
- [XM2](../bug-XM2-a-large-ha-groups-backlog-stalls-every-write.md) a large HA group's backlog stalls every write (open)
- [XM3](../bug-XM3-turns-pass-the-memory-limit.md) turns pass the memory limit (open)
- [XM4](../bug-XM4-groups-that-share-a-metric-take-all-cores.md) groups that share a metric take all cores (open)
- [XM6](../bug-XM6-overrides-pass-the-memory-limit.md) overrides pass the memory limit (open)
- [XM7](../bug-XM7-filters-of-retention-evade-the-cpu-budget.md) filters of retention evade the CPU budget (open)
- [XM8](../bug-XM8-small-deletions-stall-other-tenants-writes.md) small deletions stall other tenants' writes (open)
- [XM9](../bug-XM9-links-between-groups-pass-the-memory-limit.md) links between groups pass the memory limit (open)
- [XN6](../bug-XN6-a-senders-remote-read-leaves-out-a-filled-hole.md) a sender's remote read leaves out a filled hole (open)
- [XN7](../bug-XN7-remote-read-returns-series-that-do-not-match.md) remote read returns series that do not match (open)
- [XQ3](../bug-XQ3-one-ha-pair-turns-large-aggregations-into-429.md) one HA pair turns large aggregations into 429 (open)
- [XS2](../bug-XS2-fractions-after-constants-pass-the-memory-limit.md) fractions after constants pass the memory limit (open)
- [XS3](../bug-XS3-wide-histograms-pass-the-memory-limit.md) wide histograms pass the memory limit (open)
- [XT3](../bug-XT3-rules-record-what-the-merge-takes-back.md) rules record what the merge takes back (open)
- [XT5](../bug-XT5-many-silent-groups-stall-every-write.md) many silent groups stall every write (open)
- [XW4](../bug-XW4-rows-of-placement-take-the-room-of-ha-senders.md) rows of placement take the room of HA senders (open)
- [XZ6](../bug-XZ6-remote-read-and-federation-ignore-the-budget-of-series.md) remote read and federation ignore the budget of series (open)
- [XZ11](../bug-XZ11-copies-that-are-handed-over-lack-their-turns.md) copies that are handed over lack their turns (open)
- [YC1](../bug-YC1-a-takeover-freezes-a-gauge.md) A gauge that falls at a takeover keeps its old value (open in part)
- [YC2](../bug-YC2-the-seal-overtakes-a-starved-sender.md) The seal overtakes a sender that its tenant's rate starves (open)
- [YC4](../bug-YC4-some-503s-still-take-8-s.md) Without a quorum, some writes still wait 8 s for their 503 (open)
- [YH2](../bug-YH2-an-old-clusters-partial-restore-shows.md) An old cluster's partial restore shows (open in part)
- [YN2](../bug-YN2-relabelling-merges-different-senders.md) Relabelling merges the series of different HA senders (open)
- [YS2](../bug-YS2-series-that-ended-in-an-outage-hold-their-room.md) Series that ended in an outage hold their room (open)
- [YZ2](../bug-YZ2-a-backlog-of-returning-series-is-refused.md) A backlog of series that return is refused (open in part)
