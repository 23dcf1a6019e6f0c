# HL2: A brief series is hidden behind a leader that scrapes other targets (open)

- **Found by** the worlds of `internal/storage/pairs/pairstest`, in 12 of 150.
- **Showed.** Two sites, or two shards, have the same group labels. One's sender is behind a leader that is not its twin. Its series that last for under three scrapes are stored, and do not show.
  A series that lasts in such a sender can be hidden too, if its twin has it briefly. The worlds' audit excuses that as `isBriefElsewhere`, and without that, seed 1 of "shards" fails.
- **Cause.** They have the same bytes as a state that came and went between two of the leader's scrapes, which would count twice.
- **Remedy.** Name the sites' label in `--ha-site-labels`, or give each its own `cluster`. No world of sites then has a flaw.
- **Failed attempt.** Every series shows at once: all 30 healthy pairs counted states twice. See [700](700-the-rule-for-ha-groups.md).
  [880](880-look-back-without-bound-for-a-slow-series.md) tried showing a series that no sender ahead has ever had. That mends all 30 worlds, and again spoils every healthy pair. An alert now names the label.
- **Three more,** in the model, on 150 stories and 30 worlds with seeds from 10300. Each shows more of a standby's series that no sender ahead has ever had. A model drew and judged them.

  | Such a series shows | Flawed stories | Flawed worlds |
  | --- | --- | --- |
  | After three samples, which is the rule | 2 | 13 |
  | After two | 10 | 4 |
  | After two and a stale marker | 4 | 11 |
  | At once, if no sender ahead has its target's `up` | 2 | 6 |

  The first two count states twice in pairs that have a fault, and neither can show a target that is scraped once. The third spoils no story, but it looked at the whole cluster: a shard rarely has a series' `up`.
  Nor did it mend the five worlds of sites behind a relay. The rule's own two stories are a quick restart (K4), and a death at 60 s after which one target's series change hands at different scrapes.
- **With real senders.** [SN1](bug-SN1-a-lone-site-beside-a-large-pair.md)'s set-up is this case: 15 samples of a site without a twin were hidden. With `--ha-site-labels site`, none were.
  To make `site` a default would give a pair whose targets have that label a leader for each value. Thinning keeps such samples, since the leader lacks their series.
- **Test.** `TestKnownABriefSeriesOfAnUndeclaredSiteShows`.
