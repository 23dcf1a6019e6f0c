# S4: strangers have deadlines

**Showed.** 220 connections that promised a body and fell silent kept a node from answering anything.

**Cause.** The body's deadline was set inside the check of passwords, and a connection could not be evicted once its header had come. `OPTIONS *` and an unknown `Expect` reached the same wait without any handler.

**Fix.** Every request begins with short deadlines, which the gate lifts once its password has passed. A stranger's connection is closed after one reply. Anybody's connection can be evicted until its body is whole.

**Test.** `TestAStrangerKeepsNoConnection`, `TestHalfARequestOrAnUnreadReplyKeepsNobodyOut`.

**Cost.** With passwords on, each probe takes a new connection.
