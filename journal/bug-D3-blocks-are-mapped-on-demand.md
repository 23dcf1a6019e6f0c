# D3: blocks are mapped on demand

**Showed.** Stores with 100 shards ran out of mappings before day 720, and died.

**Cause.** Every block was mapped until it expired.

**Fix.** A block that no read is using is unmapped once the process has half of `vm.max_map_count`, and is mapped again by its path. One that is about to be deleted is mapped first, for the views that have it.
Reads that would need over three quarters of the limit at once get 503, which names the setting.

**Test.** `TestAStoreMayHaveMoreBlocksThanMappings`.

**Cost.** Beyond half the limit, a read may have to open a block first.
