# AW3: a removed query node could make all the others unready

**Showed.** In a test, as a result of [CY4](bug-CY4-stores-tell-who-is-cut-off.md). A query node had been removed from the topology, but still ran. The last listed one lost its links to a shard, and turned unready in its favour.

**Cause.** Every node that polls the stores counted as one that could take the requests.

**Fix.** Only those that the topology lists count.

**Test.** `query.TestAQueryNodeDoesNotDeferToOneThatHasBeenRemoved`.
