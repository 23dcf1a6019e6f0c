# I7: refuse bad points before the translator

**Showed.** One empty attribute name lost the 100 points after it, and the reply said that they were kept.

**Cause.** The translator gives a metric up at its first bad point.

**Fix.** The pruner refuses and counts each point that the translator would fail on: by its attributes' names, its scale, its metric's name or its temporality.

**Test.** `TestABadOTLPPointIsRefusedByItself`.
