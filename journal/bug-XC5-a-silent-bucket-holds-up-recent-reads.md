# XC5: a silent bucket holds up recent reads

**Found by** a model that tested cold days.

**How it showed.** While the bucket hung, 20 panels over cold days made a panel of the last hour take up to 9.8 s.

**Cause.** A fragment keeps its place in the query node's admission window while it waits for the bucket on three replicas in turn.

**Fix.** Fragments that may read cold days wait at a site of their own, with its own windows, overloads and refusals, as narrow fragments do.

**Cost.** The stores may have one more window of each class at once. Cold fragments of different jobs share one site.

**Test.** `TestReadsOfThePresentDoNotWaitBehindThoseOfAHungBucket`.
