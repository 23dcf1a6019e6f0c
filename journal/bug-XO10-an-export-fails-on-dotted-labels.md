# XO10, YL13: an export or an import fails on dotted labels

**Found by** a model that tested other programs' files.

**How it showed.** 40,000 series that differed only in labels with dots gave "too much for one read".

**Cause.** A read that is too large was divided only by labels with classic names. `import --from` shares that code.

**Fix.** Any label may divide it. Its name is escaped in the look-up's path.

**Cost.** None.

**Test.** `TestAnExportLacksNothing`.
