# BX1: a full node cannot judge a message (open)

**Showed.** A write that can never fit gets 503 while other requests hold the memory, and 413 only when it is sent again later.

**Cause.** Its message is small enough, but stands for too many samples. Only decoding shows that, and a block of snappy may refer to any of its earlier bytes, so it cannot be read in less than its own size.

**Tried.** The lengths of the body and the message are judged with no memory, and a request waits 2 s for room to be read. Since B7, clients' reads cannot take the last 1/64 of the pool, so a small message is read beside any number of them.

A prototype counted a message's series through a window of 64 KiB. It read all that `golang/snappy` had compressed. With `klauspost/compress` it met a farther reference after 70 KB of a message of 15 MB. So it would serve only some senders, and take a second parser of each protocol. It was not kept.

**Why it stays.** The rest needs 64 MiB that nothing else may ever use, which is more than a small node has, or a 413 on a guess, which would lose good samples. Nothing is lost as it is.

**Test.** `TestKnownAFullNodeCannotTellThatAMessageStandsForTooMuch`.
