# RG3: one sender's series is dropped if its twin has a gap (open)

- **Found by** a model that checked a record of requests.
- **Showed.** A series of 6 to 8 scrapes was lost whole if the twin missed two scrapes near its end, or a handback touched it. 0.2.0 loses it too.
- **Cause,** by reading. `lasts` in `ha/appeal.go` goes only by the holder's present run.
- **Why it is open.** No fix was tried. Only the finder's script shows it: the project has no test yet.
