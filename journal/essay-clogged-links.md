# A link that is slow, but never silent

Nodes judge each other by silence, and any byte made a peer count as prompt. A link that trickles was therefore never avoided. Going round such a link was easy. The hard part was to tell one bad link from a network that is simply full, where going round makes things worse.

## Finding a clogged link

Under the fault checker's load, `tc` held what a leader sent to the query nodes to 40 or 200 kbit/s. Receipts waited behind the replies to reads, and writes took up to 6.3 s (AV1).

A caller that has waited 100 ms now sends an *echo*, an empty call whose reply must queue like any other. The link is *clogged* once an echo has taken a second and four times the usual delay of pings, unless the link has carried 4 MiB a second meanwhile.
A write then goes by way of a follower, and the slowest took 2.4 s. It costs up to ten empty calls a second.

Query nodes wait for each other too, since each panel has an *owner* that computes it. With 50 kbit/s from one query node to the other, panels timed out after 10 s although the node reached every store (AV2). When it did the work itself, the slowest answer took 1.6 s.
An owner's own links can be the bad ones. One that got 100 kbit/s from the stores for 30 s, or lost 30% of those packets, failed 173 and 123 queries on the sound node (AV3). So an owner sends echoes to the three stores of the first shard, and tells whoever waits if two of those links are clogged.
No query failed on the other node then. [AV4](bug-AV4-an-owner-refuses-for-its-own-links.md) has what remains.

## A full network looks the same

With two query nodes that each received at most 1 MB/s, and 24 clients asking for panels of 50,000 points, those two fixes made each node repeat the other's work over links that were no better (AT1). Now only the node that asks decides, and it goes round an owner only while its own links to the stores
are *clear*: no echo on them has taken 250 ms in the last 3 s. These are counts in 25 s:

| At 1 MB/s | Panels answered | Small writes taken | 503s |
| --- | --- | --- | --- |
| Before the two fixes | 86 to 93 | 180 to 234 | none in five runs |
| With them | 67 to 69 | 41 to 75 | one to four in each of three runs |
| Going round only if most links are clear | 74 to 80 | | |
| The rule that we kept | 78 to 91 | 128 to 240 | one in six runs |
| Beside those runs, with nothing ever clogged | 88 to 92 | 180 to 211 | three in five runs |

"Most links" failed because reads keep to one zone, so a full network often shows on one link alone. At 3 MB/s and 60 clients, the two fixes had given 236 panels against 273, and 95 writes against 231. The final rule gave 244 to 296 panels and 189 to 276 writes in five runs,
against 266 to 276 and 190 to 230 in three. A waiting node sends up to 30 more empty calls a second. One with no reads of its own finds its links clear and may still repeat some work. One that is starved of cores, or 250 ms from its zone's store, waits for a clogged owner as before.

That rule broke a zone with a slow uplink (AR1). Its node took the slow link to the third zone for a full network, and waited until its timeout for panels that had taken 1.2 s. So the link to the store in the node's own zone now decides.
On the full network, that answered 87 to 90 panels in three runs, against 79 to 89 without this change and 69 to 71 without either. In one run at 3 MB/s it was 250 panels against 275 and 247, and 223 writes against 262 and 131. [AM2](bug-AM2-two-clogged-links.md) is the case in which that link is clogged too.

## A second link for writes

The 503s in the table's last row had another cause (AS1). A query node had one connection to each store, so a receipt waited behind every earlier reply. The slowest write of a run took 3 to 9 s, and one got 503 in four runs of eleven. We gave writes their own link to each store.

That alone made things worse: 13 changes of leader in 27 s, and a tenth of the writes failing (AM1). Polls still waited behind reads. A store that is not polled for 2.5 s hands its lead over, and the next leader's receipts count only after a poll, which was as late.
Sending all polls on the link of writes was tried, but it needs one more ping for each and hides a clogged link from the echoes. So only a poll that has had no answer in 0.4 s is repeated there, and if that copy wins, reads ask that store last for 3 s.

With both changes, at 1 MB/s and with 12 or 24 clients, no write failed in three runs, half took about 0.05 s, and the slowest 0.6 s. Before, 1 to 91 of 200 failed, and half took over 1 to 7 s. There are three costs:

- 65 panels were answered in place of 67, in the mean of six runs, and a leader's silence is found up to 0.4 s later.
- Leases now outlast a full network, so a read waits for its timeout where it used to get 503 after 10 s. At 1 Mbit/s, 13 to 32 of 40 small reads took over 30 s in five runs (24 in the mean). Before, 0 to 33 failed or took as long (20).
- Polls no longer pinged the links that writes use. Those are pinged every 2.5 s, and dialled anew 5 s after an unanswered ping. When a firewall forgot them all, writes stalled for 7.6 s of the 8 s that they may take, against 5.3 s before (AN1).
  Now the question of who leads carries a ping, and the stall was 5.6 s in five runs.

## Knowing that you are the one cut off

A query node that could reach neither three of six stores nor the other query node took them for dead, stayed ready, and answered 503 while the other answered 200 (CY4). Stores now pass on how far each query node has heard of all shards. A node that fails reads becomes unready once
another has heard 3.2 s more, which takes about 4 s in place of 1. That the other merely runs is not enough, or both would be unready beside a shard that is really lost. At first even a node that had been removed from the topology counted, and could make the last listed one unready (AW3).
