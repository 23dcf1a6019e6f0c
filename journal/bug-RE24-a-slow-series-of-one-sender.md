# RE24: A slow series that only one sender has was hidden (its first samples still are)

- **Found by** a model that read the changes of promises. P42 used to hold "at any interval".
- **Showed.** Only a sender that does not lead has the series, such as a slow rule's result in a second site. At 30 minutes none of its four samples showed. At 5 minutes the first is hidden.
- **Cause.** The rule looked 25 minutes back and 3 minutes ahead, so that a read needs only nearby samples and the seal can move. Within that, a slow series is a brief one.
- **Fix.** The rule may look back without bound for such a sample, so the series shows at any interval: see [880](880-look-back-without-bound-for-a-slow-series.md).
- **Open.** At over 65 s its first one or two samples are hidden. 880 has four failed attempts, and the proof that no rule within the seal's 3 minutes can show the first.
- **Remedy.** Name the site's label in `--ha-site-labels`, which helps from then on. A selector with the replica label reads every sample.
- **Tests.** `TestASlowSeriesOfOneSenderShowsAtAnyInterval`, and for the open part `TestKnownASlowSeriesOfOneSenderShowsFromItsFirstSample`.
