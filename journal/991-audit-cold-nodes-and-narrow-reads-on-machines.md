# Audit cold nodes and narrow reads on separate machines

## The question

Does each series stay on one shard when a cold query node probes only a few series of its target, and is a read that polls only its job's shards still fresh and whole, during real losses of power and real partitions?
One machine cannot say: a kill keeps its page cache, and its processes cannot be cut off from some peers only. Ten machines are the fewest with three zones of two machines, three query nodes and a client.
