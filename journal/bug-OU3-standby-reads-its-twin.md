# OU3: A standby that reads back gets its twin's samples, and wrong rates (open)

- **Found by** a model that tested what Fanout assumes of other programs.
- **Cause.** With `read_recent`, Prometheus merges those samples with its own by timestamp.
- **Fix.** None was tried. `TestKnownAStandbyReadsBackNoneOfItsTwinsSamples` in `internal/ingest` shows it. One could leave out other senders' turns within the reader's unbroken run and the last two hours. For older times, Fanout cannot know what the reader holds.
