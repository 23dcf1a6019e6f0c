# R4: rules wait for vmagent, and go on once it has caught up

**Showed.** After an outage of 72 s, rules ran before vmagent was back. With the longer wait that came since, they were still waiting 30 s after its backlog was in.

**Cause.** The first wait was half the outage. Later, a sender's first late request prolonged the wait by 52 s, and nothing took that back.

**Fix.** The wait is the outage and 10 s, up to 70 s. What is expected of a queue is now its own, and ends 10 s after its last late request if it has sent fresh samples since. Nodes exchange their latest expectations, not the greatest.

**Test.** `rules.TestRulesWaitForASenderThatDoublesItsPauses`, `TestRulesGoOnOnceASenderHasReachedThePresent`.
