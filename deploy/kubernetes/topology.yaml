# A node's name is its pod's. Give the cluster a name that no other has.
cluster: change-me
version: 1
nodes:
  - {name: store-0, role: store, zone: a, http: "store-0.fanout-nodes:9090", rpc: "store-0.fanout-nodes:9190"}
  - {name: store-1, role: store, zone: b, http: "store-1.fanout-nodes:9090", rpc: "store-1.fanout-nodes:9190"}
  - {name: store-2, role: store, zone: c, http: "store-2.fanout-nodes:9090", rpc: "store-2.fanout-nodes:9190"}
  - {name: query-0, role: query, zone: a, http: "query-0.fanout-nodes:9090", rpc: "query-0.fanout-nodes:9190"}
  - {name: query-1, role: query, zone: b, http: "query-1.fanout-nodes:9090", rpc: "query-1.fanout-nodes:9190"}
shards:
  - [store-0, store-1, store-2]
  - [store-0, store-1, store-2]
  - [store-0, store-1, store-2]
  - [store-0, store-1, store-2]
  - [store-0, store-1, store-2]
  - [store-0, store-1, store-2]
