# XA6: A light alert queues behind late groups for good

- **Found by** a model that tested rules.
- **Showed.** Beside 500 groups that overloaded the stores, a light group made 3 of 24 evaluations after its node was killed, and missed a page.
- **Cause.** Takeovers and all late evaluations shared one queue of 32 places. By its turn the light group was late again.
- **Fix.** Takeovers have a lane of their own, and late evaluations one for each fourfold of the time that they last took. Hellos carry that time, so the next owner knows it.
- **Costs.** With a mix of groups, a node may run more than 32 late evaluations at once. After all query nodes have restarted, each group's first evaluation queues with all others.
- **Test.** `TestALightGroupQueuesBehindNoHeavyOne`.
