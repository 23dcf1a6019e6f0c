# Close the windows of late sites

## Problem, and how we knew

With windows, on 300 stores of one starved machine, `day` had 98,469 timeouts and 114 refusals. One query node had 9,889 queries running, while its lanes for rules and refreshes had been full for 2 and 0.6 s in all.

Each of the 100 sites had windows of its own, which began at 128, 32 and 16. That is 17,600 fragments before any waits, and only those that wait can be refused. A window closed only towards a quarter of that, and only once it was full.

## Options

In the model of `admit.TestAnOverloadOfAllSitesIsRefusedInTime`, 100 sites share one core, and get 15,000 reads at three times its capacity.

| Light instant queries | Refused, all within 2 s | Neither answered nor refused in 15 s |
| --- | --- | --- |
| As it was | 0 | 11,250 |
| **Late sites share one least size, and halve from what is in use** | 8,540 | 5 |
| A second window for all sites, behind each one's own | not built: one crowded site would fill it for all others | |

Refreshes and light ranges then had 2 and 0 such reads.

## Choice

A site is late once a reply takes twice its target. Late sites together get the least size that a cluster without sites has, so a slow network costs them no more than it costs that. Sites that are prompt keep theirs.
The queues of late sites count as one when a lane asks whether its backlog is only a dashboard.

**It costs** one pass over the sites when one becomes late. Each site can still always send one fragment of each class. It has not been run on 300 stores.
