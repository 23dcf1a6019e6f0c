# Three stores and two query nodes. docs/first-cluster.md has the steps.
resources: [services.yaml, network.yaml, stores.yaml, queries.yaml]
configMapGenerator:
  - name: fanout-topology
    files: [topology.yaml]
    # Nodes follow the file as it changes; a new name would restart them all.
    options: {disableNameSuffixHash: true}
images:
  - {name: fanout, newName: fanout, newTag: latest} # wherever you pushed deploy/Dockerfile's image
