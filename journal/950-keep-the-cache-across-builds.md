# Keep the cache across builds, and test what a release says it has changed

## Problem, and how we knew

A cache file named its build, and no other build used it. So each upgrade was a cold start, and at 150 million series it [failed queries](bug-K14-an-upgrade-fails-queries.md).

## Options

| Option | Result |
| --- | --- |
| Drop the cache, as before | 22 requests of the simulated upgrade fail or take over 10 s |
| A new node computes its peers' panels before it is ready | None fails, but each node takes about 40 s, and the stores do all the work again. Tried earlier, and not kept |
| **Keep an entry unless the evaluator's list of changes names one of its operators** | None fails. The real 0.3.0's files are kept too |
| Also compute one step of each kept entry again, and compare | Not built. One step of one entry proves little, and only after the entry has been served |

## Choice

Stores already go by `changedOnly` when they evaluate for another build, so the cache adds no new thing to trust. But a wrong entry would now outlast the upgrade. So forgetting is made hard:

- A version without a list drops everything.
- `answers.sum` had one digest of 4,000 answers, which any new version could rewrite. It now has one for each answer, and the test refuses a change that the list does not cover. It also refuses a new Prometheus under an old version, and new questions along with a new version.
- Only keys that are PromQL pass. Subtotals, censuses and look-ups have layouts that a build may change without changing any answer, so no test of answers would notice.
- No entry with a warning passes. Version 8 changed how a sum's warning is found, and left every value alone.

A change that none of the 4,000 questions shows, and that its author does not declare, still gets through. A build that goes back drops the files of a later evaluator.
