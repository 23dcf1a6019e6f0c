# RZ1: after a jump backwards, alerts went by old samples

**Showed.** Senders and cluster were corrected together. Alerts that had ended fired again, and true ones flapped. So they did after a wrong jump, if the senders with the right time wrote only once a minute.

**Cause.** RX5 evaluated alerts once the senders were seen at the new time. But a sender that was ahead too now writes among its old samples, and one that is silent is not seen.

**Fix.** Once after a jump, each rule looks whether its series have samples ahead of the wall clock. If they have, it waits for the clock and keeps its alerts firing.

**Test.** `rules.TestAlertsDoNotGoByOldSamplesAfterACorrectionOfTheSendersToo`, `TestAlertsDoNotGoByThePastBetweenTwoRequestsOfASender`.

**Cost.** One query for each selector, over the length of the jump. Such rules raise no new alert for that long: no query can tell the old samples from the new.
