# The seal: how long to wait for senders, and when to report it

The *seal* is the time up to which remote write can change nothing. It must wait for senders that the cluster has turned away, it must be back in step soon, and once any node has reported it, no node may contradict it. The fixes here pulled those three against each other,
and twice we concluded that no fix was possible. Entries [145](145-report-only-a-settled-seal.md) and [146](146-hold-the-seal-for-refused-senders.md) later replaced both designs.

## Waiting for a sender that is pausing

After an outage the seal began to catch up at once, but senders pause between tries. With a late window of 2m, one that was back 50 s after the outage lost 33 of 231 samples (I10). So the seal gained nothing for 75 s, or 5/8 of the window if that was less, and then went faster.

Each stall began that hold anew. With a stall of 15 s in each minute, the seal was 630 s behind after an hour (IX9). A sender's pause doubles from try to try, and so is no longer than the outage, which let us cap the hold at twice the seal's lag.

The hold still took 5/8 of the shortest window. The fault `ha-pairs` with `--late-window 30s` broke the promise on the seal 1,085 times: one window after the first of two stalls of 19 s, the seal was still 28 s behind (IX12). So a hold had to leave 30 s of the window, unless it could outlast a sender's pause.
In a window of 70 s or more it was at least 66 s, or all but 6 s of the window. Under 90 s the seal then made up its lag in seconds, which left the last sender little time.

For a window under 70 s we wrote that no fix was possible, since the seal cannot both be in step within one window and wait for a longer pause. That was true of the promise as it stood. The way out was to change the promise, which now allows 3 minutes.

A related clock had the same flaw. Series went idle by the shard's stamps, which run on while nobody can write. After an outage a runaway job came back first and took the room, and 2 of 3 healthy jobs stayed refused (I9). Idleness now goes by the seal's clock.

## Not contradicting another node's seal

A query node with no leader in reach [bounded the seal](042-report-a-seal-late-and-bound-it.md) by asking all other query nodes what they had reported. That needs to know all of them, and each patch found another that it could not know (H14).

1. A node outside its topology had reported a later seal. So stores named the nodes that poll them, and for 35 s after hearing of a stranger a node did without the bound, and refused ranges across the seal.
2. A new node beyond the cut had never reached that store. So each poll said which nodes its sender reckoned with, and a node that missed any store learned no seal past that of one that did not know it. Its seal could stand still for up to 35 s.
3. In a cut of two stages, the stores had already forgotten the old node. So they kept its last poll for as long as they ran, and a new node could report a dead one's seal for its first 35 s.
4. If those stores had all restarted, or the new node had long been kept from the old one's store, the contradiction remained. Holding the seal for those cases would have stopped it for as long as a zone was down.

The bound also made the last replica refuse a range across the seal for 30 s if a query node was down too (Q18). We argued that this was unavoidable. The survivors cannot tell dead nodes from ones that are cut off, have taken a write just ahead of the seal, and have reported it as sealed.
Even a refused connection can be a firewall's. We saw only one way to rule that out, a vote of all query nodes on each seal, and the seal must move while one is down. **That was a wrong guess.** Reporting only a seal that covers no young write rules it out too, and made all four patches needless.

One rule for a lone replica came from a different case. 35 s after a late write, one query node counted 2 series and then 1, because it fell back to a replica without a write that it had heard of (Q14). There is no such fallback now, and the read gets 503.
A write counts once it is 4 s old, since any sooner a leader that paused just after a commit would stall every query until the election. If the shard's last commit came within those 4 s, a lone replica without the write still answers for the 30 s of [A7](bug-A7-a-lone-replica-answers-for-30-s.md).

## Reporting the right seal

- In 1 run of 8 of `seal-survivor`, answers just after the cluster was whole had a seal 50 s behind (CX6). A node went on reporting the old seal until its peers had learned the new one, and its view could be 25 ms older than the report. We had queries wait after a leap of over 5 s: about 0.2 s, or 2 s with a query node out of reach.
- After a recovery that lost writes, a node reported the old history's seal for 200 ms, in 4 of 4 tries. It was 13 s too far, and remote write then stored samples behind it (CX2). `fanout recover` now waits 1.6 s for the leases to run out.
- Remote read never set `Fanout-Sealed-Through`, because each handler set the header itself (CV1).
