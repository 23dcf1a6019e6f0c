# CX5: an unreadable log held up the loop that would find it readable

**Showed.** Once, on an overloaded machine, two stores were silent and said "cannot read the log" for a minute after reads worked again.

**Cause.** In each round a replica read up to 1 MiB of entries, one by one, past every failure, and then dropped them since the log was damaged. Rounds took many
seconds, and only a tick clears the damage. The logs fit this, but the minute itself was not reproduced.

**Fix.** A read of entries ends at the first failure, and the machine is not fed while the log is damaged.

**Test.** `replica.TestAnUnreadableLogIsNotReadOnAndOn`.
