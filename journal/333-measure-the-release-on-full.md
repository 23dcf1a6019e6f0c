# Measure the release on `full`

## The questions

1. Merging stores, steering by free cores and the protection of writes on query nodes only act among hundreds of stores. Do they move the rows of the target, and what limits those now?
2. What are the release's figures for every row?
