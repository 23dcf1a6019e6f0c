# B18: an incident costs other users their panels (open)

**Showed.** In an incident at 600 requests a second, 8.6% of the other users' panels got 429.

**Cause.** Those who look into an incident are many, so taking turns does not tell them from anybody else whose panel is not cached.

**Not tried.** No order of work answers more than the cores compute, so only more capacity would help.

**Test.** `overload.TestKnownAnIncidentCostsOtherUsersNoPanel`.
