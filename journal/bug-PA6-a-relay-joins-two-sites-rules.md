# PA6: A relay makes one target of two sites' rules (open)

- **Found by** the judge of worlds, in 1 of 600 fresh ones.
- **Showed.** A handback in one site hid the other's result for 21 s.
- **Cause.** One request had the rule from both sites' senders of one name, so the family took `site` for an inner label.
- **Attempt.** Such a claim was split by any label in which the family's targets differ, unless some request has had it on only some series. That world then passed.
  It was not kept. By reading, a label that is on all of a pair's series, such as `instance`, would split a rule for good, and its results could count twice.
- **Test.** `ingest.TestKnownARelayMakesNoOneTargetOfTwoSitesRules`.

This went with the design that caused it. Cluster version 4 stores every sender's samples, and merges them when reading: see [700](700-the-rule-for-ha-groups.md) and [710](710-every-shard-gets-every-pulse.md).
