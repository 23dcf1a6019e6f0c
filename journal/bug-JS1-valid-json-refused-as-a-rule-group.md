# JS1: The rules API refused valid JSON

**Found by:** a model that tested Fanout with outside clients, on release 0.2.0.

**How it showed:** A group in JSON got 400 if it had `\/`, or an emoji as a pair of `\u` escapes, which Python writes by default.

**Cause:** The body went straight to the YAML decoder, which reads only most of JSON. It also refuses some bare characters, and some white space between tokens.

**Fix:** A body that is valid JSON is first compacted, and its strings are read as JSON and quoted again with escapes that YAML has. Replacing the two escapes alone would have left the other differences. Rule files are still read as Prometheus reads them.

**Test:** `TestAGroupInJSONIsStoredAsJSONReadsIt` in `internal/api` compares 5,000 random bodies with what `encoding/json` reads.

**Cost:** A YAML error in a JSON body names line 1.
