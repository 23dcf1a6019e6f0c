# R8: a node that wakes reads before it speaks

**Showed.** After a pause, a node fired alerts again that another had resolved.

**Cause.** It repeated what it had in memory.

**Fix.** A node whose loop has stood still for 5 s does nothing for 5 s, and then reads the state. A group that waits looks at the stores before each repeat, and is silent while another node's marks advance.

**Test.** `rules.TestANodeThatWakesFiresNoAlertAgain`.

**Cost.** After a pause its groups are 5 s later, and then catch up.
