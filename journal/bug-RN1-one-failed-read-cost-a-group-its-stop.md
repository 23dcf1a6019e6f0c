# RN1: a read that failed kept unedited alerts from making up for a stop

**Showed.** After a stop of 8 minutes, one rule's stored alerts could not be read for want of memory. Another rule of its group, which had not been edited, fired 7 minutes late.
So did one whose stored definition was not read in time.

**Cause.** The fix of [RS1](bug-RS1-an-alert-that-is-edited-during-a-stop.md) read the definitions only if every rule's state was in reach, and took a timeout for an answer. The rules then counted as edited.

**Fix.** They are read whatever has become of the rules' states, and any error that may pass is tried again, for 30 s as the states are.

**Test.** `rules.TestAnUneditedAlertMakesUpForAStopThoughAReadFails`.
