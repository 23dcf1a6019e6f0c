# XA2: Rules do not wait for a sender that got 503

- **Found by** a model that tested rules, with a real vmagent.
- **Showed.** After an outage, a backlog used up the tenant's rate. The vmagent got 503 and paused for a minute, and rules paged falsely and recorded wrong values meanwhile.
- **Cause.** Only one kind of 503, that of an HA takeover at cluster version 3, was reported to the rules. And a sender that returned after the first wait got no time to show its pace.
- **Fix.** `Router.handle` reports every 503 of a known tenant, and rules also read the last refusal that the feed spreads for the seal. That covers refusals before the tenant is known, and those of a node that has since died.
  A tenant's own refusals prolong only its own wait: see [1240](1240-end-the-wait-for-senders-on-evidence.md).
  A refusal counts only while some sender is still awaited. At first it also counted on a node that had just started, which could begin the wait again minutes after it had ended.
- **Costs.** After an outage, the rules of a tenant that stays over its rate wait for the full 10 minutes. So do all rules while the cluster keeps turning senders away.
- **Tests.** `TestEverySenderThatMustTryAgainIsReported`, `TestRulesWaitForASenderThatAnyNodeHasTurnedAway`, `TestOnlyItsOwnRulesWaitForATenantThatIsRefused` and `TestANodeThatStartsAfterTheWaitBeginsNoOtherForLaterRefusals`.
