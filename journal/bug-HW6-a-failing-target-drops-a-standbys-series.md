# HW6: a standby's own series is dropped if its target then fails (open)

- **Found by** a model that tested HA pairs with real senders.
- **Showed.** A series of 4 scrapes was lost when its target failed for 10 s. 0.2.0 loses it too.
- **Cause,** by reading. `lasts` in `ha/appeal.go` goes only by the holder's present run.
- **Why it is open.** No fix was tried. Only the finder's script shows it: the project has no test yet.
