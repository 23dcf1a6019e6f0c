# U3: an OTLP request took a node past its memory limit (not seen again)

**Found by** the model that made [a sweep with fresh seeds](128-sweep-with-fresh-seeds.md), as B22.

**Showed.** A job of 60 KB with 20,000 points took a query node of 128 MiB to 133, in two tries of twenty.

**Cause.** Probably the translator's garbage, which [has been counted](essay-hostile-input.md) since before 0.2.0.

**Tried again.** Nodes of 128 MiB got 300 such requests, alone or four at once, as protobuf and JSON, on four busy cores. Jobs of 2 to 60 KB all got 413, with a peak of 102 MiB.
With jobs of 400 to 1,200 bytes, 70 of 150 were stored, with a peak of 100 MiB. Nothing was changed, and no test can show it.
