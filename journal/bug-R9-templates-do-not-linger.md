# R9: templates do not linger, and have a deadline

**Showed.** One small `query` in an annotation delayed 1,500 alerts by 82 s.

**Cause.** Each waited 50 ms for others to share its messages.

**Fix.** They do not wait. A rule's annotations have one interval, within 10 to 30 s; then its alerts are sent with what they have.

**Test.** `rules.TestAlertsDoNotWaitLongForTheirTemplates`.
