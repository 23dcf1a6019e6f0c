# XG1: a tenant's error shows the bucket's keys

**Found by** a model that tested tenants and roles.

**How it showed.** A `credential_process` printed a notice before its JSON. A query of a cold day got a 503 with the access key, the secret key and the session token.

**Cause.** AWS's error quotes the program's whole output, and the cache passed every error of the bucket on to the read.

**Fix.** `place` replaces that one error wherever it asks for credentials, so it reaches no log either. Reads go through `bucket.Source`, which says only which object failed, is missing or is damaged, and logs the bucket's own words at most every 10 s.

**Cost.** Whoever sees the 503 must read a store's log for the reason.

**Test.** `TestWhatACredentialProcessPrintsIsInNoError` and `TestAReadsErrorNamesTheObjectAndNotWhatTheBucketSaid`. The script that first showed it was not run again.
