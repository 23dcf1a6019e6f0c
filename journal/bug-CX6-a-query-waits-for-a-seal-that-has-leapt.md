# CX6: a query was told a seal that its node knew to be long past

**Showed.** In 1 run of 8 of `seal-survivor`, answers just after the cluster was whole had a seal 50 s behind.

**Cause.** A node reports a seal once the other query nodes have learned it, or after 2 s, and went on answering with the old one meanwhile. That is small
beside a seal that moves with the clock, but not after a leap. A view could also be 25 ms older than the report that brought the leap.

**Fix.** A report whose seal has leapt by over 5 s ends the view. A query that begins after the leap waits until that seal may be reported. The checker is unchanged.

**Test.** `feed.TestAQueryIsNotToldASealThatIsKnownToBeLongPast`.

**Cost.** Queries wait about 0.2 s after a leap, or 2 s if a query node is out of reach. After an outage longer than the late window, the seal leaps at each entry until it has caught up.
