# Expand annotations again that were cut short, and sweep the rules' simulations

## Problem, and how we knew

CI failed once in story 5 of `TestRulesAreThoseOfOnePrometheusThatNeverStopped`. Its log ended with another story, which had passed, so it did not show the check.

At `cc5c3ae`, story 5 failed in 12 of 450 runs, and 72 of the stories 0 to 1349 failed in one run each. No recorded sample differed. There were two causes.

| Failures | What Alertmanager heard | Cause |
| --- | --- | --- |
| 71, and all 12 of story 5 | An alert ended with the annotation of an earlier evaluation, or with `<error expanding template: shard 0 has no quorum>` | A node took the alert over without a quorum, or stood still in a template, so the template's `query` was cut short. The next evaluation mends that only for alerts in its result. One that `keep_firing_for` kept, or that ended next, kept the wrong text for good |
| 1 | An alert that had ended fired again | `notify` checked that the node was awake, and then read the clock. The node stood still there for 37 s |

## Options

| | |
| --- | --- |
| Store annotations with the state | Not built. Each new text would be a new series |
| Fail the evaluation if an annotation is cut short | Not built. No alert should wait for its annotation, and a takeover without a quorum has no evaluation |
| **Note which evaluation an alert's annotations are of, and expand them again while that is not the last that saw it** | It costs nothing unless a template was cut short |

`notify` now checks last, and an alert counts as sent only if it was. A node can still stand still between that check and Alertmanager, which has no way to refuse an outdated sender.

A story is now printed only if it fails, and before the check.

## Wrong guesses

We blamed the busy machine. The rate was about the same with 1, 2, 4 and 16 threads, since a bubble runs on one. A seed fixes the faults, but not the order of maps or of goroutines that wake together.
So a story that passes once may fail one time in 40, and eight seeds had hidden a bug that one seed in 19 shows. Sweep a new simulation with `-stories 1000`, and its own seeds with `-count`.
