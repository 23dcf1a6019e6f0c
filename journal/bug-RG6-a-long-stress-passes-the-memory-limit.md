# RG6: very large rules take query nodes past their memory limit

- **Found by** a model that stressed one cluster for 22 minutes.
- **Showed.** Nodes of 256 MiB reached 279 and 283. Five minutes of posting and deleting groups with large regular expressions or annotations, beside heavy reads, gave 267.
- **Cause,** by heap profiles. Four things are not reserved:
  - What a file will keep, while it is parsed. A load and the API's check of a group may each have seven sixteenths of the pool. One profile had 98 MB from loads, where 56 may be loaded, and 54 from a check.
  - The plan of a rule's query, which compiles its expressions again: up to 45 MB.
  - An alert's last annotations, while an evaluation makes the next: about twice what groups may keep.
  - A removed group's rules and alerts, until it has stored its end.
- **Tried.** Reserving the plan and the last annotations, and dropping a removed group's alerts at once. The same five minutes gave 265 and 276, so that was not kept.
- **Not tried.** Reserving what is being parsed. The old and the new text of a file that nearly fills its room would not both fit beside the alerts, so it could not be edited. That needs rules that keep their text, and not their trees.
- **Test.** `TestKnownAnEvaluationReservesItsPlanAndItsLastAnnotations` in `internal/rules` shows the second and the third.

It was fixed by [keeping rules as text](741-keep-rules-as-text.md), and that test now passes.
