# UX3, SE1: an import hides what expired

**Found by** a model that moved a company in, and one that read the seams.

**How it showed.** With a filter that keeps some series for 400 days, an import of 60 days into 30 said "finished; this run sent 600 samples". 300 were stored.

**Cause.** The import judged by the longest retention that all its samples were kept, and then took each refusal for an expiry since it began.

**Fix.** A refusal passes for that only if no series has a retention of its own, and the request lies at the edge of retention. Those samples are counted and printed. Any other stops the import. A copy from a server without `--since` goes on, says how many were refused, and does not say "finished".
Refusing at the start by the tenant's own retention would also refuse a source that has only the long-lived series, and a tenant is not shown the filters.

**Cost.** An import that is meant to lose samples to a filter needs `--skip-refused`.

**Test.** `TestAnImportSaysWhatAShorterRetentionHasRefused`.
