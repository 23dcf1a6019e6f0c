# Where the time goes at full size

## The question

On `full`, with a zone cut off, what does a query of `week` wait for: the typical store's work, the last stores, or the way to them?
One machine cannot say, since it has no network, and its 21 stores have no tail. The set-up is the smallest that holds `full`.
