# XP2: A restore of some shards doubles an edited rule's results

- **Found by** a model that tested backups and restores.
- **Showed.** A rule's labels were edited after a backup, and some stores were restored. Both texts then had results for the times between the backup and the edit.
- **Cause.** The group's marks went back with their shard, so it took those times for owed, and recorded them with the new text. The old text's results were on other shards.
- **Fix.** Before a late group evaluates a time from before its last edit, it looks for later samples of the replaced rules' series and marks. Edited rules record nothing up to the last of those.
  Never recording before an edit was not chosen: a rule that is edited during an outage would leave a hole.
- **Costs.** Two reads for a group that is late across an edit. If every old series that the restored state knows of, and the old rule's mark, lost those times, newer series of the old text are not found.
- **Test.** `TestARestoreOfSomeShardsDoublesNoEditedRule`.
