# RE24: A slow series that only one sender has is hidden (open)

- **Found by** a model that read the changes of promises. P42 used to hold "at any interval".
- **Showed.** Only a sender that does not lead has the series, such as a slow rule's result in a second site. At 30 minutes none of its four samples shows. At 5 minutes the first is hidden.
- **Cause.** The rule looks 25 minutes back and 3 minutes ahead, so that a read needs only nearby samples and the seal can move. Within that, a slow series is a brief one.
- **Remedy.** Name the site's label in `--ha-site-labels`, which helps from then on. A selector with the replica label reads every sample.
- **Attempt.** [700](700-the-rule-for-ha-groups.md) raised the limit from under 5 minutes to 15. Going further makes every merge read more.
- **Test.** `TestKnownASlowSeriesOfOneSenderShowsWhole`.
