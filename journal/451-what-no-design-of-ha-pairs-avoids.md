# What no design of HA pairs avoids

In most cases below, two set-ups send the same requests and need different answers. Whatever Fanout does is wrong for one of them, even if it stored both senders and chose when reading. Only a declaration of who is a pair would tell them apart.
Each attempt was a change of a few lines, run against the tests of `internal/ingest`.

| Bug | One set-up | The other | Attempt, and what it broke |
| --- | --- | --- | --- |
| HY4 | A pair sees `state{v="a"}` and `state{v="b"}` for good. One must show | Two shards divide a target, and share its `up`. Both must show | Nothing lasts beside a shared `up`: 6 of 6 worlds of a divided target had flaws |
| IX4 | A state comes and goes between the holder's scrapes. It must not show beside the holder's | A brief series replaces nothing. It must be stored | Every series lasts: all 6 stories of a healthy pair failed |
| K7 | A small pair has targets of its own, and a rule over them. A result that changes must count once | Two sites share `localhost` and that rule. Both results must count | Such senders stay a pair: K7's test passed, and 4 of 6 stories of two unrelated pairs failed |
| K8 | A new standby sends only its own versions. They must not show | An unrelated sender sends its own series. They must show | Wait 5 minutes: K8's test passed, and 6 tests of unrelated senders failed. A standby can outwait any bound |
| K31 | A new sender's twin is between two scrapes. It must wait | The first sender is dead or unrelated. It must be stored | Hold it for 65 s: K31's test passed, and a new pair got 503. That covers no longer interval either |
| OU3 | A standby with `read_recent` asks for an hour that it has itself. It needs none of its twin's samples | One whose retention has passed that hour asks for it. It needs them all | A standby reads none of its group's series: OU3's script passed, and one on an empty disk read nothing |

## Series that begin in a takeover's gap

PA1 and the rest of HY6 are about a series that begins after the old holder's last scrape. That scrape shows until the new turn, so storing the series earlier makes the target read as no one sender, and counts twice if it is a successor.
Storing those that run on passed HY6's test, and 1 of 20 stories then counted twice.

The gap cannot close, since a scrape may read its counters 10 s after its timestamp. It could be shorter if all the standby's samples were kept until the holder's next scrape. That would put every one through a log, and was not tried.

Of 2,010 fresh worlds (`-ha.worlds=134 -ha.first-world=50000`), 30 lost a brief state around a takeover, also beside an `up`.
In one more, 50099 of the alerts, a standby that had just started found a flapping alert first, and the handback left a gap of 13 s. That is mended as [PA4](bug-PA4-a-new-standby-takes-a-returning-alert.md).
