# LM1: one failed read deleted a copy of firing alerts

**Showed.** In a test: a query node that started while it could not read a file in `alerts` deleted it. So no later start could repeat those alerts through the outage.

**Cause.** A failed read counted as a failed checksum.

**Fix.** The file is logged and left for the next start, or until a newer copy replaces it. The node starts without it.

**Test.** `rules.TestACopyOutlastsAFailedRead`.
