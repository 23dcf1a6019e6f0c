# Audit the new mechanisms on separate machines

## The question

Do HA copies, the record of rules, tombstones, replicated exemplars and the replicas' marks hold together under a real loss of power, real partitions, and a machine that is replaced and then wakes?
One machine cannot say: a kill keeps its page cache, and its nodes cannot give one name two addresses. Seven machines are the fewest with three zones, two query nodes, a client and a spare.
