# VF2: a replaced query node went on with each group that its successor lacked

**Found by** a model that tested the fix of [RS5](bug-RS5-a-removed-query-node-keeps-its-groups.md). 0.2.0 has it too.

**Showed.** A topology replaced a query node, which was left running. The new node's file had another name and lacked one alert. Five minutes later a recorded series alternated between the old value and the new, and the deleted alert fired.

**Cause.** A node that is not ready keeps a group until another has taken it over. That is right after a fault, but here no other ever would.

**Fix.** A replaced node stops such groups, and repeats no copies, once it has heard a listed node that is ready and none that lacks a file or the groups of the API. The listed nodes end the series, as for any group that is left over.

**Limit.** While a listed node has a bad file, that may have the group. The replaced node then goes on, as a running node does with its own bad file.

**Tests.** `rules.TestAReplacedNodeGivesUpTheGroupsThatItsSuccessorLacks` and `TestAReplacedNodeRepeatsNoAlertThatItsSuccessorLacks`.
