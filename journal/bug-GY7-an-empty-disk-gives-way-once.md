# GY7: an empty disk does not give way for ever

**Showed.** In the search of commands, messages never ceased. Old copies had gone on beside a store that a move had reached, and an empty replica gave way at each round trip.

**Cause.** It took the newer configuration, gave way to the stores that lacked it, and then took it again.

**Fix.** A replica without a log never gives way within one history. The shard has stopped meanwhile, and says that it has a second history. Staying only while a peer had that configuration was tried, and did not end it.

**Test.** `replica.TestSearchOfCommands/move-two`, which now fails if messages never cease.
