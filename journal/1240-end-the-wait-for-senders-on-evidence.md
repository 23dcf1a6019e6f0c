# End the wait for senders on evidence

After an outage, rules wait for what senders held back. Each query node sees only its own senders. Nodes told each other until when they expected more, and any node whose timers ran out ended the wait for all.
So the node that knew least decided: [XA1](bug-XA1-one-node-ends-the-wait-for-all.md). Senders that got 503 were not waited for at all: [XA2](bug-XA2-rules-do-not-wait-for-a-refused-sender.md).

## When a wait ends

A node ends its wait once nothing that it knows of is expected, and it knows all that each other node expected at that time or later. The ten minutes' bound stays.

| How a node learns of another | Verdict |
| --- | --- |
| Add a second to the timer, for the hello | Not tried. It mends the flaky test, and not a node that was cut off |
| A hello that began after the time, or else the other node polls no store | Two nodes that cannot reach each other both wait for 10 minutes. `TestNodesThatCatchUpApartTellOneStory` failed |
| The same, and third nodes pass the news on | Built. No help to a cluster of two query nodes, so it was dropped |
| **The same, and each node's polls say when it last expected nothing** | Kept. It is one stamp in a poll, and old stores ignore it |

Two wrong guesses cost a run each:

- A node that had ended its wait stopped sending its watch. The others then took its last open watch for that of a node that had died, and gave its senders 70 s more.
- Never taking another node's word failed `TestANodeThatWaitsRepeatsNoAlertThatAnotherHasEnded`. A node that has just started takes chained outages for one, and so has the longer timer. It drops only that guess when a node that saw them has ended its wait.

## Whose rules wait for a refused sender

| Option | Verdict |
| --- | --- |
| All | A tenant that is always over its rate would delay every tenant's alerts by 10 minutes after each outage |
| All, unless that tenant was being refused before the outage | That is forgotten when the query nodes restart, which is the commonest outage |
| **The tenant's own** | Kept. It is a second `wait`, begun by the first refusal. Beyond 256 such tenants, all rules wait |
