# XZ9: an export omits samples before 1970

**Found by** a model that tested leads.

**How it showed.** Of ten daily samples around the new year of 1970, five were exported.

**Cause.** The start was clamped at 0, and days were numbered by a division that rounds towards 0. `import --from` had the same clamp.

**Fix.** The export searches back for 292 years, which no retention exceeds, and rounds days down. The import begins at `--since`, or where retention does.

**Cost.** A few more look-ups at the start.

**Test.** `TestAnExportLacksNothing`.
