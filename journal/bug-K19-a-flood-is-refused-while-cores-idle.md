# K19: a tenant's flood was refused while cores idled

**Found by** the model that wrote [349](349-have-a-flood-rest-between-its-reads.md), which took it for a price.

**Showed.** A flood got 10 answers a second, where the cluster could give it 107.

**Cause.** A surge gave way as soon as other tenants' reads took a quarter longer than usual, however quick they still were.

**Fix.** The rests are gone, and the window closes only for probes of over 25 ms. P37 has no exception again. [441](441-hold-a-surge-back-only-for-harm.md) has the attempts and the cost.

**Tests.** `tenancy.TestASurgeThatFitsIsNotRefusedWhileOthersStayFast` and `TestASurgeIsNotHeldBackForATailThatIsUsual`. The four tests of the rests went with them.
