# B16: a few refusals of a surge come after 25 s (open)

**Found by** a model that tested overloads. [Most of it was mended](essay-admission.md#refusals-that-came-late), but its script showed again on a loaded machine.

**Showed.** In three runs on three busy cores, 12, 0 and 3 of about 500 refusals were late, the last after 25 s.

**Cause.** New panels that are each asked thrice pass for a cold cache, so those of the first seconds are kept for an estimated 20 s. The estimate comes before more than a read or two has ended. If reads then take longer, the last that were kept reach the limit of 25 s.
In the run that was traced, the late panel came 2.1 s into the surge, and its neighbours were answered after up to 25 s.

**What failed.** A bound of 15 s while over four clients wait, in the simulation:

| Bound | Late with panels of 1 s | Of 6 s | Of 9 s | Refused on a really cold cache |
| --- | --- | --- | --- | --- |
| 20 s | 3 | 1 | 21 | 40 to 43 |
| 15 s | 0 | 1 | 17 | 48 to 50 |

It refuses as many more as it tells sooner. No bound helps with slow panels, since the decision is due before the first has ended.

**Test.** `overload.TestKnownASurgeOfSlowPanelsThatPassesForAColdCacheIsAllRefusedInTime` is expected to fail.
