# B16: 429s came after up to 55 s

**Showed.** In a surge of new panels that were each asked thrice, 97 of 528 refusals came after 2 s.

**Cause.** That passed for a cold cache, which let a request queue for an estimated 44 s. A surge also fills the queue whenever the estimate is too hopeful.

**Fix.** The 55 s are gone. The estimate may be 20 s for a few clients, 15 s for many, and 10 s once several are being refused. With 20 and 12 s, 5.2% of the refusals were still late.

**Test.** `overload.TestASurgeThatPassesForAColdCacheIsRefusedInTime`. Two tests that wanted the 55 s now want 25.

**Cost.** On a cold cache, a request that would have been answered after 25 to 55 s gets 429.
