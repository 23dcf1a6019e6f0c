# WH3: targets that ended as the elected vmagent died showed for 5 minutes

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** The elected vmagent was killed as 20 targets with changing series ended. 4 to 9 of them still showed 70 s later. 0.2.0 does the same.
- **Cause.** That of [HW7](bug-HW7-an-outage-of-vmagents-ends-live-targets.md), on the holder's side. A stale marker that is dated 1 ms after its scrape, and comes before that scrape's `up`, set the turn's `Ended` past its `Last`. So the target seemed to have ended itself, and was never swept.
- **Fix.** In a target with an `up`, the markers of a scrape that has not failed leave `Ended` alone, and `hasEndedItself` asks for the holder's `up`. Such a holder now also renews a doubt, which the false end used to clear.
- **Numbers.** In six runs of the finder's script, none of the targets with such a marker stayed. In the first run one other target did, of 120 in all. That was not traced, and did not recur.
- **Left,** by reading. A target without an `up` is judged as before.
- **Test.** `TestATargetEndsThoughItsDeadHoldersLastMarkerFollowsItsScrape` in `internal/ingest`. `TestAHolderWhoseMarkersFollowItsScrapesIsNotDoubted` guards the other side.
- **Cost.** It changes how an entry of cluster version 3 is applied.
