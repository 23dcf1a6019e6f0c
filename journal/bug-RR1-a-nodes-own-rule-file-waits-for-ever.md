# RR1: A node's own rule file waited for ever (partly fixed)

- **Found by** a model that reviewed [807](807-texts-that-exchange-rules-change-together.md), with random stories in which two nodes have one shared file and one of their own each.
- **Showed.** A node got a file of its own while a rollout of the shared file was under way. If another node's own file had one of its rules, or its path, it never came into force. It was not in a release.
- **Cause.** A node that was out of step took each file that it lacked for part of a release that it had missed. The file that then waited kept it out of step.
- **Fix.** The record notes when each file came. A node heeds only those that have come since it fell out of step. Of 3,000 stories with a shared rule, 65 waited before and 28 do now.
- **What remains.** Both files come during the same rollout. The record then has what it has when two releases give one file two new names ([FT3](bug-FT3-one-rename-overtakes-another.md)), and there the rule must run once.
- **Tests.** `TestANodesOwnFileComesIntoForceDuringARollout`, and for the rest `TestKnownOwnFilesThatShareARuleComeDuringOneRollout`, which also tries the remedy.
- **Looked at again.** The test's six steps are also those of three releases: `p` is edited, `q` is added, and `q` is renamed to `r`, with the first node a release behind. Every offer is the same, and there the rule must run once.
  Only a limit on a rollout's time could tell them apart, and that would turn a wait with a warning into double results.
