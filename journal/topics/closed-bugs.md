# Closed bugs

These were mended, ended with the design that had them, or proved to be limits that the manual states.

- [no id](../bug-a-failing-split-takes-a-sound-store-for-a-lost-one.md) A failing split took a sound store for a lost one
- [no id](../bug-only-if-passes-an-unfinished-restore.md) only-if: `restore --only-if` exits with 0 beside an unfinished restore
- [no id](../bug-pause-query-a-woken-node-holds-its-writes.md) pause-query: a node that woke to a pile of reads held its writes
- [A7](../bug-A7-a-lone-replica-answers-for-30-s.md) After 30 s a lone replica answers only for what it has sealed
- [AD1](../bug-AD1-a-deletion-refuses-other-new-series.md) With windows, a deletion gives 503 to writes of other new series
- [AE1](../bug-AE1-one-moving-lead-fails-a-round-of-endings.md) One moving lead fails a whole round of endings
- [AL1](../bug-AL1-limit-stops-a-rule-for-good.md) `limit` with `keep_firing_for` stopped a rule for good
- [AL2](../bug-AL2-a-storm-stops-its-group.md) A storm of alerts stopped every rule of its group for good
- [AL3](../bug-AL3-rules-of-one-name-race.md) Rules of one name in a group raced, so the wrong value could be recorded
- [AL4](../bug-AL4-an-edit-beside-a-namesake-counts-twice.md) Editing a rule that had a namesake in another group counted its series twice
- [AL5](../bug-AL5-a-node-that-is-cut-off-resolves-an-alert.md) A node that was cut off resolved an alert that was firing again
- [AL6](../bug-AL6-a-renamed-file-has-no-room.md) A renamed rule file had no room beside its old self
- [AL7](../bug-AL7-a-rule-without-room-is-never-evaluated.md) A rule whose state had no room after a takeover was never evaluated
- [AL8](../bug-AL8-a-moved-rule-runs-nowhere.md) A moved rule ran nowhere while its file was rolled out
- [AL9](../bug-AL9-an-edit-before-a-takeover-counts-twice.md) An edit just before a takeover counted series twice
- [AL10](../bug-AL10-a-deleted-alert-pages-on-its-return.md) A deleted alert paged when its rule came back
- [AL11](../bug-AL11-a-storm-costs-other-alerts-their-state.md) After a takeover during a storm, other rules' alerts began their `for` again
- [AL12](../bug-AL12-accepted-groups-never-run.md) Rule groups got 202 and never ran
- [AL13](../bug-AL13-a-cut-character-resolves-an-alert.md) A label that was cut inside a character resolved its alert on a takeover
- [AL14](../bug-AL14-a-move-to-a-slower-group-leaves-a-hole.md) A rule that moved to a slower group left a hole in its series
- [AL15](../bug-AL15-series-of-failing-rules-do-not-end.md) A removed rule's series did not end if some rule was failing
- [AL16](../bug-AL16-a-state-with-no-room-holds-up-its-group.md) A state that had no room made its whole group fall behind
- [AL17](../bug-AL17-a-cut-off-node-runs-a-deleted-group.md) A node that had been cut off evaluated a deleted group
- [AL18](../bug-AL18-one-tenants-alertmanager-delays-all.md) One tenant's hanging requests delayed and dropped the alerts of all
- [AL19](../bug-AL19-a-deletion-revives-an-old-alert.md) After a deletion, a takeover revived an alert that had ended long ago
- [AL20](../bug-AL20-a-removed-namesake-gets-no-stale-marker.md) A removed rule's series got no stale marker after a restart
- [AL21](../bug-AL21-a-group-deleted-as-it-changes-hands.md) The series of a group that was deleted as it changed hands did not end
- [AM2](../bug-AM2-two-clogged-links.md) A query node waits for a clogged owner if its link to its own zone's store is clogged too
- [AU1](../bug-AU1-a-woken-machine-beside-its-successor.md) A woken machine beside its running successor stopped every shard
- [DL1](../bug-DL1-a-broad-query-of-exemplars-after-a-deletion.md) A broad query of exemplars got 422 after any deletion
- [DX1](../bug-DX1-exemplars-of-a-series-that-starts-again.md) Deleted exemplars stayed if their series started again during the deletion
- [DX2](../bug-DX2-one-requests-series-count-together.md) One request's new series counted together, whatever their times
- [DX3](../bug-DX3-late-series-pass-a-tenants-limit.md) Late series passed a tenant's limit fivefold
- [DX4](../bug-DX4-a-paused-evaluation-brings-series-back.md) An evaluation that was paused brought deleted series back
- [DX5](../bug-DX5-a-cut-after-a-key-admits-other-clients.md) A web config that was cut after `client_allowed_sans:` admitted other clients
- [DX6](../bug-DX6-a-fenced-write-put-labels-back-in-the-log.md) A fenced write put deleted labels back into the log
- [FA1](../bug-FA1-a-namesake-silences-an-unloaded-alert.md) A namesake silenced the alert of a group that could not load
- [FB1](../bug-FB1-a-deletion-that-is-cut-short-leaves-metadata.md) A deletion that is cut short leaves metadata
- [FB2](../bug-FB2-a-paused-node-keeps-exemplars-without-a-series.md) A paused node keeps deleted exemplars whose series has no sample
- [FB3](../bug-FB3-a-refused-series-leaves-metadata.md) A refused series' metadata outlasts its deletion
- [FR1](../bug-FR1-a-stale-step-outlasts-five-seconds.md) A stale step could lack a sample that was acknowledged over 5 s before
- [FT3](../bug-FT3-one-rename-overtakes-another.md) A rule runs twice while one rename overtakes another
- [FT4](../bug-FT4-a-rule-leaves-a-file-that-goes-bad.md) A rule runs twice after it has left a file that went bad
- [GM2](../bug-GM2-a-folder-that-is-put-back-loses-its-last-write.md) A folder that is put back loses its last writes
- [GU5](../bug-GU5-a-copy-with-a-gap.md) A copy whose log begins beyond its samples loads only the samples
- [GW1](../bug-GW1-a-split-on-full-disks-loses-the-child.md) Growing a cluster whose disks are nearly full deletes half of a shard
- [GW2](../bug-GW2-count-the-committed-holders.md) A backfill got 204 without one replica of a child
- [GW3](../bug-GW3-settings-while-shard-0-moves.md) While shard 0 moved, a change of settings reached only some shards
- [GW4](../bug-GW4-the-other-half-keeps-a-label.md) After a split, the other half keeps a deleted label in its manifest
- [GW5](../bug-GW5-a-purge-never-ends-after-a-split.md) A split during a purge leaves `clean_tombstones` failing
- [GW6](../bug-GW6-a-damaged-topology-stopped-a-store.md) After a split, a damaged saved topology kept a store from starting
- [GW7](../bug-GW7-resize-removes-a-store-that-is-down.md) `fanout resize` removed a store that was down, and left its samples
- [GX1](../bug-GX1-old-rules-come-back-from-disk.md) A returning node ran rules that had been replaced, or deleted (GX2)
- [GX3](../bug-GX3-a-pause-ended-the-wait-for-a-late-query-node.md) A short pause ended the stores' wait for a late query node
- [GX4](../bug-GX4-a-retried-end-outlives-its-rule.md) A retried end resolved an alert that fired again in another group
- [GX5](../bug-GX5-a-saved-promise-blocked-other-growth.md) A saved promise blocked other growth
- [GY1](../bug-GY1-a-sound-copy-was-set-aside-after-a-recovery.md) After a recovery, a store set its sound copy aside and copied again
- [GY2](../bug-GY2-recover-was-refused-at-the-end-of-a-move.md) `fanout recover` was refused if the power went at the end of a move
- [GY3](../bug-GY3-a-dead-retired-store-holds-up-splits.md) A dead, retired store holds up splits (mended in part)
- [GY4](../bug-GY4-a-kill-undid-the-deletion-of-metadata.md) A kill just after a deletion left its metadata
- [GY5](../bug-GY5-a-purge-left-expired-labels.md) A purge left the labels of an expired series
- [GY6](../bug-GY6-a-purge-left-refused-labels.md) A purge left the labels of a refused series in the logs
- [H12](../bug-H12-one-bound-of-retention.md) A change of retention gave sums of only some shards
- [HW1](../bug-HW1-a-relay-loses-exemplars.md) A pair behind one relay lost the elected sender's exemplars
- [HW2](../bug-HW2-an-alert-with-an-offset-is-not-swept.md) A dead sender's alert was not swept if its rule had a query_offset
- [HW3](../bug-HW3-a-standbys-exemplars-are-kept.md) A standby's exemplars are kept if its scrape is larger than a request
- [HW4](../bug-HW4-a-sweep-hides-series-of-another-phase.md) A handover hides series that are out of step with their target
- [HW5](../bug-HW5-an-outage-in-a-handback-leaves-ended-series.md) An outage during a handback leaves ended series
- [HW6](../bug-HW6-a-failing-target-drops-a-standbys-series.md) A standby's own series is dropped if its target then fails
- [HW7](../bug-HW7-an-outage-of-vmagents-ends-live-targets.md) An outage of a vmagent pair's uplink ended live targets
- [HX3](../bug-HX3-a-read-names-its-histories.md) A read names the histories that it is meant for
- [HY1](../bug-HY1-both-stale-markers-are-dropped.md) A healthy pair's stale markers were both dropped
- [HY2](../bug-HY2-refused-series-take-no-room-in-the-book.md) Series that a limit refuses take no room in the book
- [HY3](../bug-HY3-a-dead-senders-alert-is-not-swept.md) What only a dead sender had was not swept
- [HY5](../bug-HY5-restored-child-never-meets-its-parent.md) After a restore of over six stores, children of later splits never began
- [HZ1](../bug-HZ1-many-targets-of-one-instance-stop-a-failover.md) Over 1,024 targets of one job and instance stopped a pair's failover
- [HZ2](../bug-HZ2-the-upgrade-forgets-who-holds-an-alert.md) `upgrade --finish` forgot who held a pair's alerts
- [HZ3](../bug-HZ3-a-query-offset-mixes-a-healthy-pair.md) A `query_offset` mixed the senders of a healthy pair
- [HZ4](../bug-HZ4-a-sweep-cuts-holes-in-pods-that-ended.md) A sweep cuts holes in the backlog of pods that ended during a cut
- [JL1](../bug-JL1-a-false-alarm-uses-up-the-wait-for-a-stuck-queue.md) A false alarm used up the wait for a stuck queue
- [JL2](../bug-JL2-a-brief-state-that-spans-a-handover.md) A brief state that one sender sees on both sides of a handover counts twice
- [JL3](../bug-JL3-a-sweep-spares-a-series-that-another-target-lists.md) A sweep spares a series that was first taken for another target's
- [JS1](../bug-JS1-valid-json-refused-as-a-rule-group.md) The rules API refused valid JSON
- [JS2](../bug-JS2-a-whole-float-refused-as-a-count.md) `2500000.0` was refused as a setting
- [JS3](../bug-JS3-an-empty-rollout-wait.md) An empty `rollout.wait` became `--wait=<nil>`
- [K1](../bug-K1-shards-that-divide-one-target.md) Shards that divide one target lose series
- [K3](../bug-K3-strangers-with-many-ups.md) Unrelated senders that share over 256 `up` series lost their first scrapes
- [K5](../bug-K5-stores-that-a-shard-had-left-began-a-second-history.md) Stores that a shard had left began a second history
- [K6](../bug-K6-fence-writes-from-before-a-deletion.md) A paused query node brought deleted series back
- [K7](../bug-K7-a-small-pair-counts-as-unrelated.md) A small pair with targets of its own can count a result twice
- [K8](../bug-K8-a-new-standby-that-shares-nothing.md) A new standby that long shares nothing counts beside its twin
- [K9](../bug-K9-a-restart-ended-a-promise-of-splits.md) A restart ended a promise of splits
- [K10](../bug-K10-a-query-node-that-restarted-in-a-move-refused-the-holders.md) A query node that restarted before a move refused the holders
- [K11](../bug-K11-a-missed-birth-counted-as-a-lost-disk.md) A store that had missed a split counted as a lost disk of the child
- [K12](../bug-K12-the-first-writer-gets-unnamed-series.md) Under a bare `--single-tenant`, the first writer got the series that had no tenant
- [K14](../bug-K14-an-upgrade-fails-queries.md) A rolling upgrade fails queries
- [K16](../bug-K16-a-refusal-with-room-to-spare.md) A read got 429 with room to spare
- [K19](../bug-K19-a-flood-is-refused-while-cores-idle.md) A tenant's flood was refused while cores idled
- [K20](../bug-K20-no-room-to-set-aside.md) Samples were dropped when there was no room or time to set them aside
- [K21](../bug-K21-an-exporter-that-sets-the-sites-label.md) A series goes by another site's `up`
- [K22](../bug-K22-equal-outages.md) Two equal outages made the next gap longer
- [K24](../bug-K24-exemplars-are-lost-at-a-restart.md) A query node's restart lost its exemplars
- [K26](../bug-K26-safety-rested-on-three-unlisted-assumptions.md) Safety rested on three assumptions that the fault model did not list
- [K27](../bug-K27-a-last-batch-was-dropped-with-no-copy.md) A log's last batch that failed its checksum was dropped with no copy
- [K28](../bug-K28-refusals-that-hold-no-seal.md) The seal passes a sender that is refused for its own fault
- [K29](../bug-K29-a-write-at-the-edge-of-the-late-window.md) The seal can pass a write that waits at the edge of the late window
- [K30](../bug-K30-takeover-counts-twice.md) A takeover showed a replaced series beside its successor
- [K31](../bug-K31-a-new-pair-with-a-long-interval.md) A new pair with a long interval reads as both senders at first
- [K34](../bug-K34-refused-import-has-written.md) An import that stopped at another sender had written other series
- [K35](../bug-K35-the-hash-of-a-replica-left-out-values.md) Replicas did not notice if they differed in samples' values
- [K37](../bug-K37-a-reader-does-not-wait.md) A rule may record from another group's previous result
- [K39](../bug-K39-exemplars-from-a-node-that-was-away.md) Deleted exemplars came back from a query node that was away
- [K40](../bug-K40-answers-differ-where-prometheus-has-two.md) Answers differ where Prometheus has two
- [K41](../bug-K41-two-senders-of-one-series-give-wrong-rates.md) Two senders of one series give wrong rates
- [K42](../bug-K42-status-tsdb-estimates-large-counts.md) `status/tsdb` estimates large counts
- [K43](../bug-K43-two-releases-answer-a-sealed-window-differently.md) Query nodes of two releases can answer a sealed window differently
- [K44](../bug-K44-a-reboot-beside-a-silent-store.md) A clean reboot beside a silent store stopped its shards
- [K52](../bug-K52-what-a-running-node-kept-of-a-deleted-series.md) Running nodes kept deleted labels after the purge
- [K60](../bug-K60-no-hand-off-with-tenants.md) With `--tenants` or OTLP, a query node that is short of cores holds up its senders
- [K63](../bug-K63-rules-lost-at-a-restart-and-no-retries.md) A restart could end live alerts, and a failed notification was not tried again
- [KP1](../bug-KP1-disks-go-back-across-an-untold-deletion.md) All disks of a shard go back across the end of a series that it had not told of
- [LD1](../bug-LD1-retired-stores-gave-up-their-logs.md) Retired stores all gave up their logs at a passing read error
- [LD2](../bug-LD2-a-restart-forgets-a-retirement.md) A restart after a group's removal left its series and ALERTS live
- [LD3](../bug-LD3-timely-samples-were-taken-for-late.md) After the clocks were set back, the cache took timely samples for late ones
- [LF1](../bug-LF1-a-group-in-a-renamed-bad-file-is-retired.md) A group that a restart moved to a file with a typo was retired
- [LF2](../bug-LF2-a-rename-with-a-larger-offset.md) A renamed group could still record among its old results
- [LF3](../bug-LF3-a-short-removal-ends-kept-alerts.md) A group that was gone for seconds lost alerts that it would have kept
- [MV1](../bug-MV1-plain-growth-reports-lost-disks.md) Plain growth reports two lost disks
- [MV2](../bug-MV2-backfills-fail-while-a-shard-moves.md) Backfills and deletions fail while a shard moves (partly open)
- [NF1](../bug-NF1-a-deletion-crashed-a-node-that-saved-exemplars.md) A deletion crashed a query node that was saving its exemplars
- [NF2](../bug-NF2-deleting-a-metric-doubles-the-others.md) Deleting one metric doubled an HA target's other series
- [NF3](../bug-NF3-a-sweep-cuts-a-hole-in-a-backlog.md) The sweep of a sender that was only cut off left holes
- [NF4](../bug-NF4-exemplars-from-before-a-restore.md) After a restore, a node that missed a deletion kept its exemplars
- [NF5](../bug-NF5-a-takeover-at-a-tenants-limit.md) At a takeover, a series over its tenant's limit got 202
- [O6b](../bug-O6b-attribute-without-a-letter.md) OTLP refused attribute names that Prometheus takes
- [OH1](../bug-OH1-spans-without-buckets.md) A histogram whose spans have no bucket fails some queries
- [OP1](../bug-OP1-import-counts-a-pair-twice.md) Importing from an HA standby makes a healthy pair count twice
- [OP2](../bug-OP2-import-of-receivers.md) The import of Thanos Receive's blocks mixes replicas within a histogram
- [OP3](../bug-OP3-import-overtakes-a-sender.md) An import overtakes the elected sender
- [OP4](../bug-OP4-import-doubles-slow-scrapes.md) The import doubles a pair's jobs that are scraped rarely
- [OP5](../bug-OP5-old-backup-command.md) An old command's backup of a split cluster cannot be restored
- [OP6](../bug-OP6-import-after-a-deletion.md) An import after a deletion sends nothing
- [OP7](../bug-OP7-cut-remote-read.md) A remote read that is cut short passes for whole
- [OP8](../bug-OP8-restore-across-a-split.md) `restore` leaves out a shard that has split off since the backup
- [OP9](../bug-OP9-raised-retention-shows-some-shards.md) A retention that is raised as the day of grace ends shows some shards
- [OP10](../bug-OP10-restore-shortens-retention.md) Restoring shard 0 shortens the other shards' retention
- [OP11](../bug-OP11-undo-across-a-split.md) A rollback past a split could not be undone as the manual says
- [OP12](../bug-OP12-import-revives-deleted.md) The import of a WAL brings a deleted series back
- [OP13](../bug-OP13-restore-of-few-shards.md) `restore --dir` refuses a backup of under three shards
- [OP14](../bug-OP14-plain-arm64-build.md) A plain arm64 build served other bytes beside amd64 nodes
- [OU1](../bug-OU1-deleting-a-group-deletes-its-namespace.md) Deleting the group `/` deleted its whole namespace
- [OU2](../bug-OU2-remote-read-out-of-order.md) Remote read came out of order, so a Prometheus counted series twice
- [OU3](../bug-OU3-standby-reads-its-twin.md) A standby that reads back gets its twin's samples, and wrong rates
- [OU4](../bug-OU4-remote-read-ignored-hints.md) Remote read ignored its hints
- [OU5](../bug-OU5-shards-moved-before-query-nodes-had-the-file.md) Shards moved before a query node had the file
- [OU6](../bug-OU6-chart-rules-and-tenants.md) With `--tenants`, the chart's rule files run for a tenant named `rules`
- [OU7](../bug-OU7-resent-exemplars.md) Resent exemplars crowded out the rest
- [PA2](../bug-PA2-a-lone-server-with-failing-targets.md) A lone sender's `up` can still get a stale marker
- [PA3](../bug-PA3-a-deletion-takes-part-of-a-series-that-is-set-aside.md) A deletion with start and end took a part of a series that was set aside
- [PA4](../bug-PA4-a-new-standby-takes-a-returning-alert.md) A new standby took an alert that fired again
- [PA5](../bug-PA5-a-shorter-late-window-seals-what-is-set-aside.md) A shorter late window sealed HA samples that were set aside
- [PA6](../bug-PA6-a-relay-joins-two-sites-rules.md) A relay makes one target of two sites' rules
- [PB2b](../bug-PB2b-guard-takes-401-for-silence.md) PB2b: The chart's guard takes a 401 for silence
- [PG1](../bug-PG1-the-page-misleads.md) The page misled in five small ways
- [PR1](../bug-PR1-a-slow-stretch-hid-a-standby.md) A slow leader's stretch hid a standby's last samples
- [PS1](../bug-PS1-many-sites-stalled-a-shard.md) HA pairs of many sites stalled a shard
- [PS2](../bug-PS2-scrapes-of-many-tenants-pass-the-memory-limit.md) Scrapes of many tenants' metrics took a query node past its memory limit
- [PS5](../bug-PS5-a-scrape-times-out-in-its-queue.md) A scrape of /metrics ran out of time while it waited for its turn
- [PU1](../bug-PU1-overlapping-purges-starve-each-other.md) Overlapping purges starved each other
- [PU2](../bug-PU2-a-purge-left-cached-labels.md) A purge left cached labels that no deletion had found
- [Q9](../bug-Q9-parts-of-one-age.md) A read catches up with the stores, and a step is stale only on a busy node
- [QN1](../bug-QN1-a-sum-warns-in-its-own-order.md) A sum warns in its own order, not in the query's
- [R19](../bug-R19-catch-up-while-gaining.md) A group catches up for as long as it gains
- [RC2](../bug-RC2-503-names-no-shard.md) With tenants, the 503 for a lost shard named none
- [RD1](../bug-RD1-a-refusal-dropped-other-series-exemplars.md) One refused sample dropped the exemplars of other series
- [RD2](../bug-RD2-an-exemplar-from-before-a-deletions-start.md) An exemplar from before a deletion's `start` came back
- [RD3](../bug-RD3-a-refused-sample-from-a-paused-node.md) A sample that got 400 for a limit on series appeared later
- [RD4](../bug-RD4-a-dead-senders-future-turn.md) A dead sender's fast timestamps made the survivor lose scrapes
- [RD5](../bug-RD5-a-refused-series-doubles-its-target.md) One series that was too new doubled its target
- [RD6](../bug-RD6-a-backlog-passes-a-tenants-limit.md) A backlog passed a tenant's limit on series
- [RD7](../bug-RD7-a-late-standby-with-fast-timestamps.md) A late standby's fast timestamps were stored beside the holder's
- [RD8](../bug-RD8-rules-after-a-restart-on-fast-clocks.md) After a restart on fast clocks, rules recorded the future
- [RE1](../bug-RE1-a-stall-cuts-a-hole-in-a-lasting-series.md) A stall of the preferred HA sender cut a hole in its own series
- [RE2](../bug-RE2-idle-series-over-a-limit-fill-the-book.md) Idle series over a limit kept an HA standby on 503
- [RE3](../bug-RE3-parcels-wait-for-a-write.md) Samples that were set aside waited for an HA sender's next write
- [RE4](../bug-RE4-a-plea-undoes-a-deletion.md) A standby's held-up write brought deleted series back
- [RE5](../bug-RE5-a-new-query-node-gives-a-sender-its-old-name.md) A query node on an empty folder made a sender its own standby
- [RE5](../bug-RE5-a-guessed-cluster-version.md) A query node with an empty folder took writes under a guessed cluster version
- [RE6](../bug-RE6-version-file-had-no-checksum.md) One flipped bit in `version.json` kept a query node down
- [RE22](../bug-RE22-a-group-moves-to-a-bad-file.md) Alerts resolve when their group moves to a bad file
- [RE23](../bug-RE23-no-alert-names-two-unrelated-senders.md) No alert named two unrelated senders that hide each other
- [RF1](../bug-RF1-reads-of-metadata-stall-writes.md) Reads of metadata stalled writes
- [RF2](../bug-RF2-a-pair-that-restarts-together-loses-samples.md) A pair that restarted together lost samples of one sender's series
- [RF3](../bug-RF3-removed-groups-stay-in-memory.md) Removed rule groups took a node past its memory limit
- [RF4](../bug-RF4-escaped-annotations-pass-the-memory-limit.md) Listing alerts took their node past its memory limit
- [RG1](../bug-RG1-trials-of-namesakes-pass-the-memory-limit.md) Renaming a file of namesakes took a node past its memory limit
- [RG2](../bug-RG2-a-deletion-gives-pairs-503.md) Any deletion gave healthy HA pairs 503, and held the seal
- [RG3](../bug-RG3-a-twins-gap-drops-a-senders-series.md) One sender's series is dropped if its twin has a gap
- [RG6](../bug-RG6-a-long-stress-passes-the-memory-limit.md) Very large rules take query nodes past their memory limit
- [RL2](../bug-RL2-many-removed-groups-end-early.md) The series of many removed groups ended early
- [RM1](../bug-RM1-relabelled-series-merge-across-nodes.md) Relabelling merges series that reach different query nodes
- [RN2](../bug-RN2-an-unedited-alert-without-its-definition.md) An unedited alert does not make up for a stop if its stored definition is not found
- [RP1](../bug-RP1-an-empty-store-was-ready-without-a-shard.md) An empty store was ready without the shards that had split off
- [RQ1](../bug-RQ1-a-move-in-two-quick-steps-leaves-a-marker.md) A rule that was moved by two quick calls got a stale marker
- [RQ2](../bug-RQ2-a-move-by-a-restart-ends-an-absent-series.md) A rule that was moved by a restart got a stale marker on a series that was briefly absent
- [RQ3](../bug-RQ3-undoing-a-move-pages-again.md) Undoing a move by a restart paged for an alert that had been resolved
- [RQ4](../bug-RQ4-a-takeover-forgets-an-absence.md) A takeover forgot that a group had been gone
- [RQ5](../bug-RQ5-a-group-removed-beside-a-bad-file-stays.md) A group that was removed beside a bad file, or with `--rule-files`, was never retired
- [RQ6](../bug-RQ6-undoing-a-rename-pages-twice.md) Undoing a rename paged twice for one incident
- [RQ7](../bug-RQ7-a-renamed-group-records-among-old-results.md) A group that was renamed and edited at once recorded among its old results
- [RQ8](../bug-RQ8-a-failing-rule-repeats-a-deleted-alert.md) A deleted alert fired without end if its group returned with a rule that failed
- [RS1](../bug-RS1-a-new-group-with-an-offset-is-silent.md) A new group with a large offset was silent after a namesake was removed
- [RS2](../bug-RS2-unloaded-alerts-are-withdrawn.md) A slow Alertmanager lost the alerts of a bad file
- [RS3](../bug-RS3-one-node-has-the-only-copy.md) One node had the only copy of a bad file's alerts
- [RS4](../bug-RS4-readers-of-a-bad-file-go-on.md) Rules that read a bad file's results go on without them
- [RS5](../bug-RS5-a-removed-query-node-keeps-its-groups.md) A query node that was removed from the topology kept its rule groups
- [RU1](../bug-RU1-a-bystander-resolves-an-alert.md) A cut-off node that had not owned a group resolved its firing alert
- [RU2](../bug-RU2-an-edit-by-a-restart-counts-twice.md) An edit that came by a restart counted series twice beside a namesake
- [RU3](../bug-RU3-a-move-by-a-restart-runs-nowhere.md) A moved rule ran nowhere if its file came by a restart
- [RU4](../bug-RU4-a-moved-rule-gets-a-stale-marker.md) A moved rule's series got a stale marker
- [RU5](../bug-RU5-a-group-removed-by-a-restart-pages.md) A group that was removed by a restart paged for its absence when it returned
- [RU7](../bug-RU7-offset-and-labels-read-twice.md) An edit of both offset and labels read times twice
- [RU8](../bug-RU8-alerts-missing-without-a-warning.md) `/api/v1/alerts` left out firing alerts without a warning
- [RU9](../bug-RU9-info-runs-ahead.md) A rule with `info()` ran ahead of the rule that records `target_info`
- [RU10](../bug-RU10-an-old-queue-overtakes.md) An old owner's queue undid the new owner's news
- [RU11](../bug-RU11-an-edit-beside-a-new-namesake.md) An edit counted series twice if a namesake was added with it
- [RU12](../bug-RU12-an-alert-adopts-its-old-self.md) An alert that lost a label by a restart adopted its old self
- [RU13](../bug-RU13-a-quick-return-fires-again.md) A deleted alert was sent as firing if its group returned within the retirement
- [RU14](../bug-RU14-a-shorter-interval-pages-for-the-past.md) Shortening an interval evaluated the past
- [RV7](../bug-RV7-one-of-two-groups-goes-first.md) After a hole, one of two groups that read each other finds no result of the other
- [RX5](../bug-RX5-rules-wait-out-a-correction-backwards.md) Alerts go on after a correction of the clocks backwards
- [SE4](../bug-SE4-a-new-ha-rule-misses-the-cache.md) A change of the HA rule, or an undeclared one of the evaluator, leaves old answers in use
- [SE10](../bug-SE10-restoring-shard-0-takes-settings-back.md) Restoring shard 0 takes the local retention back
- [SE11](../bug-SE11-an-export-lacks-hidden-hours.md) an export lacks hidden hours silently
- [SE12](../bug-SE12-UL6-deleted-samples-return-where-the-seal-trails.md) deleted samples returned on a shard whose seal trailed
- [SG1](../bug-SG1-bytes-depend-on-fma.md) `exp` and `^` gave other bytes on amd64 without FMA
- [SG2](../bug-SG2-resent-backfill.md) A large backfill cannot be finished by a resend
- [SG3](../bug-SG3-a-purge-stops-after-a-full-disk.md) A purge that met a full disk does not go on
- [SH1](../bug-SH1-a-stale-parameter.md) A range function took its parameter stale, and its samples fresh
- [SH2](../bug-SH2-an-error-from-before-a-deletion.md) A query after a deletion got an error that named the deleted series
- [SH3](../bug-SH3-cached-histograms-pass-the-memory-limit.md) Cached sums of histograms took a query node past its memory limit
- [SH4](../bug-SH4-on-time-partials-pass-the-memory-limit.md) On-time partials took a query node past its memory limit
- [SM1](../bug-SM1-remember-receipts-and-strong-reads.md) A query node did not remember what it had acknowledged or served
- [SM2](../bug-SM2-a-deletion-skips-a-replica.md) A deletion beside an old topology got 204, and the series still showed
- [SM3](../bug-SM3-other-peoples-files.md) A query node deleted files that it did not write
- [SM4](../bug-SM4-the-purge-misses-a-snapshot.md) The purge misses the snapshots of a failed backup
- [SN1](../bug-SN1-a-lone-site-beside-a-large-pair.md) A lone site loses the first scrapes of new targets
- [SN2](../bug-SN2-sites-behind-a-relay.md) Behind a relay, a site loses its rules' results while a replica is down
- [SN3](../bug-SN3-backlog-doubled-a-pair.md) After a backlog, two senders were stored in one series
- [SN4](../bug-SN4-sweeps-ended-others-series.md) Sweeps ended series that no HA sender wrote
- [SN5](../bug-SN5-both-pairs-of-labels.md) A series with both pairs of HA labels merged two replicas
- [SN6](../bug-SN6-a-new-shard.md) A new shard loses the first scrapes of new targets
- [SN7](../bug-SN7-a-pair-without-up-that-differs-in-one-series.md) One differing series parts a pair without `up` everywhere
- [SN8](../bug-SN8-alerts-at-several-intervals.md) A healthy pair's firing alerts vanish
- [SN9](../bug-SN9-lone-sender-got-markers.md) A sender with no twin got stale markers
- [TL1](../bug-TL1-a-deletion-by-a-list-kills-the-query-node.md) A deletion by a list of values kills the query node
- [TN1](../bug-TN1-tenants-shared-senders.md) Tenants whose HA senders had the same names lost series
- [TN2](../bug-TN2-raw-reads-give-series-twice.md) After a split, reads of raw samples gave series twice
- [TN3](../bug-TN3-one-tenants-groups-unload-anothers.md) One tenant's rule groups unloaded another's at a restart
- [TN4](../bug-TN4-a-late-sample-refuses-series-under-the-limit.md) A tenant far under its limit got 400 for new series
- [TN5](../bug-TN5-a-stopped-rule-revives-a-deleted-series.md) A rule's stale marker brought a deleted series back
- [TN6](../bug-TN6-parcels-outlive-a-deletion.md) Samples that were set aside appear after their series was deleted
- [TN7](../bug-TN7-switching-tenants-on-restarts-alerts.md) Switching `--tenants` on set firing alerts back to pending
- [TN9](../bug-TN9-the-purge-leaves-past-alerts.md) The purge left the labels of any alert that was ever pending
- [TN10](../bug-TN10-the-purge-misses-the-other-half.md) The purge misses the index of a split's other half
- [TN11](../bug-TN11-stored-groups-pass-a-stores-memory-limit.md) Stored rule groups took a store past its memory limit
- [TN12](../bug-TN12-single-tenant-mixes-rule-groups.md) Under a bare `--single-tenant`, one tenant could read and replace another's rule groups
- [TN13](../bug-TN13-a-hidden-metric-passes-a-tenants-limit.md) A hidden metric passed a tenant's limit
- [TN14](../bug-TN14-pages-of-rules-never-end.md) Pages of `/api/v1/rules` for several tenants never ended
- [TN15](../bug-TN15-exemplars-of-a-kept-series.md) A deletion dropped the exemplars of a series that it left alone
- [U3](../bug-U3-an-otlp-request-passed-the-memory-limit.md) An OTLP request took a node past its memory limit (not seen again)
- [UL5](../bug-UL5-a-shard-goes-back-unnoticed.md) a series can count twice after a shard has gone back unnoticed (open)
- [UL16](../bug-UL16-small-queries-wait-in-a-burst.md) small queries wait behind look-ups of a burst
- [UP1](../bug-UP1-restore-ends-the-day-of-grace.md) A restored shard 0 deleted history by the backup's retention
- [UP2](../bug-UP2-backfill-after-a-parents-restore.md) Backfills failed after a parent was restored beside its child
- [UP3](../bug-UP3-restore-lowers-the-cluster-version.md) A restore left part of a cluster at an earlier cluster version
- [UP4](../bug-UP4-two-releases-restore-one-backup.md) Stores that two releases had restored never agreed across a split
- [UP5](../bug-UP5-restored-child-before-its-birth.md) A restore began a child that its parent had yet to bear
- [UP6](../bug-UP6-a-sender-renamed-at-the-upgrade.md) A sender with both pairs of labels lost scrapes at `--finish`
- [UQ1](../bug-UQ1-alerts-start-over-after-a-slow-backup.md) After the restore of a slow backup, firing alerts started over
- [UQ2](../bug-UQ2-a-deletion-failed-other-writes-during-an-upgrade.md) During an upgrade, a deletion failed writes of other series
- [UQ3](../bug-UQ3-a-deletion-passed-over-version-2s-parcels.md) Until an upgrade was finished, samples that were set aside brought a deleted series back
- [UQ4](../bug-UQ4-a-region-in-an-errors-body.md) A bucket's region was not followed if only an error's body named it
- [UW1](../bug-UW1-a-restored-shard-obeys-old-floors.md) A restored shard deleted history inside retention
- [UW2](../bug-UW2-slow-backup-lacks-parcels.md) A slow backup lacks samples that were set aside
- [UW3](../bug-UW3-import-of-deleted-series.md) An import of deleted series from the standby stores nothing, and says that it is finished
- [UW4](../bug-UW4-a-restored-first-shard-shows-deleted-hours.md) A restored shard 0 shows hours that the others have deleted
- [UW5](../bug-UW5-a-purge-leaves-an-older-targets-label.md) A purge leaves a label of an HA target that began under 0.2.0
- [UW6](../bug-UW6-a-runbook-left-out-a-step.md) The runbook for three lost disks left out a step
- [UX2](../bug-UX2-an-import-doubles-relabelled-series.md) an import doubles relabelled series
- [UX3](../bug-UX3-an-import-hides-what-expired.md) an import hides what expired
- [UX5](../bug-UX5-an-ha-pair-spends-the-rate-twice.md) an HA pair spends its tenant's rate twice
- [UX6](../bug-UX6-a-store-without-the-bucket-looks-healthy.md) a store without the bucket looks healthy
- [VF1](../bug-VF1-a-deleted-alert-fires-beside-an-old-bad-file.md) A deleted alert went on firing beside a file that was bad already
- [VF2](../bug-VF2-a-replaced-node-keeps-groups-that-its-successor-lacks.md) A replaced query node went on with each group that its successor lacked
- [VF3](../bug-VF3-a-marker-takes-a-backlogs-time.md) A sweep's marker took the time of a backlog's sample, which was refused
- [VF4](../bug-VF4-many-namesakes-that-move-get-stale-markers.md) Moving over 32 rules of one name cut holes in their series
- [VR1](../bug-VR1-a-series-that-spans-the-standbys-turn.md) A lasting series that begins just before a short takeover loses its first samples
- [VR2](../bug-VR2-a-reader-overtakes-as-an-outage-ends.md) A group overtook its source as an outage ended
- [VU1](../bug-VU1-a-held-deletion-takes-newer-series.md) A deletion that was held up took newer series
- [VU2](../bug-VU2-a-slow-backup-spans-a-floor.md) A slow backup has an expired hour for only some shards
- [VU3](../bug-VU3-a-restore-by-threes-loses-history.md) A restore by threes lost history, unless retention was raised first
- [WH1](../bug-WH1-a-slow-deletion-takes-newer-series.md) A deletion that was cut off between two steps took newer series
- [WH2](../bug-WH2-a-held-deletion-forgets-a-newer-target.md) A deletion that was held up forgot a newer HA target
- [WH3](../bug-WH3-a-holders-late-marker-passes-for-its-targets-end.md) Targets that ended as the elected vmagent died showed for 5 minutes
- [WH4](../bug-WH4-a-second-restart-in-a-handback.md) A second restart in a handback left a state beside its successors
- [WH5](../bug-WH5-a-prolonged-turn-drops-an-heirs-first-samples.md) A prolonged turn dropped more first samples of the heir's own series
- [WH6](../bug-WH6-an-upgrade-in-a-failed-handback.md) An upgrade that was finished in a failed handback counted a state twice
- [WH7](../bug-WH7-a-held-deletion-drops-newer-exemplars.md) A deletion that was cut off at its end dropped newer exemplars
- [WH8](../bug-WH8-a-scrape-that-is-stored-in-part.md) After a scrape that was stored in part, a state counted beside its successor
- [WR1](../bug-WR1-a-source-that-stopped-before-its-mark.md) An alert was still resolved if its source had stopped before its mark
- [WR2](../bug-WR2-an-alert-never-ends-beside-an-unrelated-bad-file.md) An alert never ended beside an unrelated bad file
- [WR3](../bug-WR3-alerts-on-a-bad-files-alerts.md) Alerts on a bad file's `ALERTS` were resolved, or paged
- [WR4](../bug-WR4-starved-alerts-slow-their-rule.md) Alerts that were kept for a bad file slowed their rule
- [WR5](../bug-WR5-many-namesakes-leave-one-group.md) Moving over 32 namesakes out of one group cut holes in their series
- [WR6](../bug-WR6-a-source-with-a-large-offset.md) An alert on a source with a large offset was resolved beside that source's bad file
- [WR7](../bug-WR7-an-alert-is-kept-though-its-source-runs.md) An alert did not end while a replaced node still recorded its source
- [WT1](../bug-WT1-a-raise-in-an-unfinished-upgrade.md) In an unfinished upgrade, a raise after a restore showed only some shards
- [WT2](../bug-WT2-a-raise-beside-an-empty-first-shard.md) A raise showed shards that were restored with an empty shard 0
- [WT3](../bug-WT3-a-raise-while-the-first-shard-elects.md) A raise went unchecked while shard 0 had no leader
- [XA1](../bug-XA1-one-node-ends-the-wait-for-all.md) One node's timer ends the wait for senders on all nodes, and too early
- [XA2](../bug-XA2-rules-do-not-wait-for-a-refused-sender.md) Rules do not wait for a sender that got 503
- [XA4](../bug-XA4-a-file-that-is-put-back-records-wrong-values.md) A file that is put back records wrong values
- [XA6](../bug-XA6-a-light-alert-queues-behind-late-groups.md) A light alert queues behind late groups for good
- [XA7](../bug-XA7-one-bad-link-stops-rules.md) One bad link stops a node's rules
- [XA8](../bug-XA8-an-evaluation-at-the-seal-is-stored-in-part.md) An evaluation at the edge of the seal is stored in part
- [XC1](../bug-XC1-naming-the-tenant-cuts-its-retention.md) Naming the cluster's tenant cuts its retention
- [XC2](../bug-XC2-a-shard-without-objects-marks-the-wrong-bucket.md) a shard without objects marks the wrong bucket
- [XC3](../bug-XC3-a-restored-twin-deletes-live-days.md) a restored twin deletes the running cluster's days
- [XC5](../bug-XC5-a-silent-bucket-holds-up-recent-reads.md) a silent bucket holds up recent reads
- [XC7](../bug-XC7-an-export-starts-over-after-a-split.md) an export starts over after a split
- [XC8](../bug-XC8-expired-series-keep-exemplars.md) Expired series keep their exemplars
- [XC9](../bug-XC9-a-failing-bucket-stalls-a-group.md) A failing bucket delays a group's other alerts
- [XG1](../bug-XG1-a-tenants-error-shows-the-buckets-keys.md) a tenant's error shows the bucket's keys
- [XG2](../bug-XG2-a-missing-key-ends-a-retention.md) A half-written, rolled-back or misspelt file silently ends a retention
- [XG3](../bug-XG3-an-empty-file-on-a-new-folder.md) A node without a saved copy takes an empty file
- [XG4](../bug-XG4-a-restart-takes-a-refused-file.md) A restart puts a refused file in force
- [XG5](../bug-XG5-nodes-without-a-file-agree.md) One node's file ends a retention
- [XG6](../bug-XG6-exposed-up-takes-backfills.md) The image's default lets anybody replace sealed HA history
- [XG7](../bug-XG7-a-failed-copy-is-never-retried.md) A failed copy of the overrides is never retried
- [XG8](../bug-XG8-a-cut-briefly-hides-a-tenants-history.md) Cutting the cluster's retention briefly hides a tenant's history
- [XG9](../bug-XG9-anybody-can-finish-an-upgrade.md) Anybody can finish an upgrade
- [XG10](../bug-XG10-a-change-in-a-fault-is-not-logged.md) A change of the settings during a fault is not logged
- [XG11](../bug-XG11-revoked-token-passes.md) A revoked token passes on an idle node
- [XK1](../bug-XK1-XK6-UL1-a-woken-machine-finds-a-peer-that-cannot-tell.md) a replaced machine found a peer that had not met its successor
- [XK2](../bug-XK2-followers-drop-each-others-pre-votes.md) one dead leader stopped a moving shard
- [XK3](../bug-XK3-a-restart-just-before-a-demotion.md) a restart just before a demotion stopped the shard
- [XK4](../bug-XK4-a-restart-puts-off-a-demotion.md) a restart put off a dead store's demotion
- [XK5](../bug-XK5-UL18-a-replaced-machine-stops-its-successor.md) a replaced machine that started stopped its successor
- [XL1](../bug-XL1-a-slow-deletion-keeps-undated-exemplars.md) A slow deletion kept the exemplars from before an upgrade's finish
- [XL2](../bug-XL2-a-target-that-ends-in-a-handback.md) A target that ends in a handback's gap is hidden before its last stored scrape
- [XL3](../bug-XL3-a-replaced-state-counts-twice-in-a-handback.md) In a handback of a vmagent pair, a replaced state counts twice
- [XL4](../bug-XL4-a-raise-while-restored-stores-are-stopped.md) A raise of retention while the restored stores are stopped goes unchecked
- [XM1](../bug-XM1-a-change-expires-everybodys-panels.md) one series' backfill or deletion expired everybody's panels
- [XM5](../bug-XM5-exemplars-of-many-tenants-stall-writes.md) The exemplars of many tenants stalled all writes
- [XM10](../bug-XM10-reads-that-fill-the-query-nodes-hold-up-everything.md) reads that fill the query nodes hold up everything (open)
- [XN1](../bug-XN1-many-ha-senders-get-413.md) an exporter with many values of `cluster` gets whole batches 413
- [XN3](../bug-XN3-XN8-the-seal-overtakes-a-backlog.md) the seal overtook senders that were catching up
- [XN4](../bug-XN4-a-backlog-passes-a-limit-on-series.md) a backlog passed a limit on series that its sender never reached
- [XN5](../bug-XN5-a-slow-503-makes-prometheus-drop-its-queue.md) a slow 503 made Prometheus drop its queue
- [XO2](../bug-XO2-relabelling-merges-and-refuses-by-one-nodes-memory.md) Relabelling merged and refused series by one query node's memory
- [XO3](../bug-XO3-copied-relabelling-rules-drop-everything.md) Copied relabelling rules dropped everything
- [XO8](../bug-XO8-XO9-thanoss-storage-class-and-variables.md) Thanos's storage class stops uploads, and its variables are taken literally
- [XO10](../bug-XO10-an-export-fails-on-dotted-labels.md) an export or an import fails on dotted labels
- [XO11](../bug-XO11-five-faults-around-the-overrides.md) Five faults around the overrides and the API for cardinality
- [XP1](../bug-XP1-the-finish-hides-imported-history.md) `--finish` hid imported history
- [XP2](../bug-XP2-a-restore-doubles-an-edited-rule.md) A restore of some shards doubles an edited rule's results
- [XP3](../bug-XP3-the-finish-drops-exemplars.md) `--finish` dropped exemplars
- [XP4](../bug-XP4-the-finish-fails-beside-a-healthy-pair.md) `--finish` failed beside a healthy pair
- [XP5](../bug-XP5-a-stopped-query-node-keeps-restored-stores-back.md) After a restore from before an upgrade, one stopped node stopped HA writes
- [XQ1](../bug-XQ1-the-planner-mistakes-a-replica-label.md) The planner takes a matcher of a replica label for a filter
- [XR1](../bug-XR1-acknowledged-exemplars-are-dropped.md) with windows, acknowledged exemplars are dropped
- [XR2](../bug-XR2-a-tenants-limit-refuses-active-series.md) a tenant's limit refuses active series
- [XR3](../bug-XR3-without-shard-0-a-limit-gives-400.md) while shard 0 has no leader, a limit gives 400 for 503
- [XR4](../bug-XR4-a-limit-refuses-a-narrow-job.md) a limit refuses a job while most of the cluster is empty
- [XS1](../bug-XS1-a-handed-off-write-gets-400.md) a valid write that was handed off gets 400
- [XT1](../bug-XT1-a-large-bound-counts-twice.md) A pair of Prometheus 2 and 3 doubles large bounds
- [XT2](../bug-XT2-slow-series-lose-their-markers.md) Slow series lose their stale markers
- [XT4](../bug-XT4-a-takeover-fakes-a-reset.md) A takeover fakes a counter reset
- [XT6](../bug-XT6-a-slow-pair-changes-hands.md) A slow pair changes hands at every scrape
- [XT7](../bug-XT7-a-deletion-leaves-part-of-a-family.md) A deletion leaves a series' stand-ins and other spellings
- [XT8](../bug-XT8-a-slow-up-stays-down.md) A slow `up` stays 0 beside the standby's samples
- [XT9](../bug-XT9-stand-ins-pass-the-limits.md) Stand-ins pass the limits on series
- [XT10](../bug-XT10-look-ups-lose-series-after-rollouts.md) Look-ups lack live series after two rollouts
- [XT11](../bug-XT11-a-rolling-restart-doubles-a-state.md) A rolling restart counts a state twice for minutes
- [XW1](../bug-XW1-XW7-tombstones-stop-a-restore.md) tombstones stopped a restore
- [XW8](../bug-XW8-a-running-node-cannot-write-a-job-that-has-a-window.md) without shard 0, a running node cannot write a job that has a window
- [XZ1](../bug-XZ1-a-second-export-removes-the-only-copy.md) a second export removes the only copy
- [XZ3](../bug-XZ3-an-import-puts-one-tenants-folder-into-another.md) an import puts one tenant's folder into another
- [XZ5](../bug-XZ5-one-wrong-clock-ends-the-delete-delay.md) one wrong clock ends the delete delay
- [XZ8](../bug-XZ8-markers-are-dated-back-past-readers.md) A removed group's stale markers are dated back past its readers
- [XZ9](../bug-XZ9-an-export-omits-samples-before-1970.md) an export omits samples before 1970
- [XZ10](../bug-XZ10-a-new-files-alerts-run-before-their-records.md) A new file's alerts run before the rules that they read
- [YH1](../bug-YH1-YH3-an-imports-own-markers.md) an import's own stale markers
- [YH4](../bug-YH4-an-import-drops-a-refused-rival.md) an import drops a series that relabelling had refused
- [YH5](../bug-YH5-naming-the-tenant-cuts-the-clusters-retention.md) naming the tenant cuts the cluster's retention
- [YH6](../bug-YH6-an-import-stops-at-a-tenants-retention.md) an import stops at a tenant's own retention
- [YH7](../bug-YH7-an-import-overtakes-a-relabelled-sender.md) an import overtakes a relabelled sender
- [YH8](../bug-YH8-an-export-fails-beside-a-broken-link.md) an export fails beside a broken link
- [YL1](../bug-YL1-settings-ignores-the-tenant-variable.md) `fanout settings` ignores `$FANOUT_TENANT`, and cuts every tenant's retention
- [YL2](../bug-YL2-an-export-writes-both-senders.md) a plain export writes both senders of an HA pair
- [YL3](../bug-YL3-deleting-the-standby-deletes-the-leader.md) Deleting the standby's copies deletes the leader's
- [YL4](../bug-YL4-an-export-of-a-sender-loses-its-label.md) an export of one sender loses its label
- [YL5](../bug-YL5-a-filter-loses-sight-of-a-pair.md) A filter stops keeping its series once its label becomes a replica label
- [YL6](../bug-YL6-an-import-skips-a-link-that-leads-nowhere.md) an import skips a link that leads nowhere
- [YL7](../bug-YL7-what-relabelling-left-behind.md) Exemplars, metadata and a third rival got past relabelling
- [YL9](../bug-YL9-a-tenant-sees-anothers-filter.md) A tenant is shown the duration of another tenant's filter
- [YL10](../bug-YL10-another-user-cannot-read-an-export.md) a Prometheus of another user starts empty on an export
- [YL12](../bug-YL12-an-import-divides-by-an-external-label.md) an import from the standby mixes its samples into the leader's
- [YL14](../bug-YL14-a-build-refuses-the-folders-of-version-4.md) A build refused the folders and nodes of version 4
- [YN1](../bug-YN1-holds-pass-the-memory-limit.md) The holds on relabelled series took stores past their memory limit
- [YR1](../bug-YR1-status-passes-beside-an-unready-query-node.md) `fanout status` passed beside a query node that was not ready
- [YR2](../bug-YR2-status-passes-beside-a-cut-off-store.md) `fanout status` passed for 5 s beside a store that had lost both peers
- [YR3](../bug-YR3-a-backlog-of-relabelled-series-is-refused.md) A backlog of relabelled series was refused
- [YR5](../bug-YR5-refusals-in-a-flood-for-memory-come-after-25-s.md) refusals in a flood for memory come after 25 s (open)
- [YS1](../bug-YS1-a-late-job-escapes-the-limits.md) A job that stayed late escaped the limits on series
- [YZ1](../bug-YZ1-an-import-divides-for-ever.md) An import beside relabelling divided a part for ever
- [YZ3](../bug-YZ3-an-import-takes-itself-for-a-sender.md) A second import takes the first for a live sender (open)
- [YZ4](../bug-YZ4-an-import-mixes-up-equal-rivals.md) An import mixed up two merged series wherever their values were equal
