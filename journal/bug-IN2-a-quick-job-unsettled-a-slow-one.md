# IN2: a quick job made a healthy pair take turns in a slow one

**Showed.** With jobs of 60 and 120 s beside quicker ones, pairs took 24% more turns, and 263 of 3,922 slow series were at some time present where the best sender had none, or missing, not 202.

**Cause.** A group lent its interval to every new job ([IX1](bug-IX1-lone-samples.md)), so that ordinary steps passed for outages. A job whose pods last under four scrapes never settled.

**Fix.** It is lent only against a step of over five minutes, as in [IM2](bug-IM2-one-long-step-of-three-senders.md). Now 204 series differ.

**Test.** `shard.TestAQuickJobDoesNotUnsettleANewOneWithALikelyInterval`.

**Cost.** Equal outages of up to five minutes, without stale markers, pass for the interval as they did before, unless the job has a steady series in the shard.
