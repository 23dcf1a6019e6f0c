# RG2: any deletion can give healthy HA pairs 503 (open)

- **Found by** a model that checked a record of requests.
- **Showed.** With another tenant's deletion every 2 s, pairs got 503, and the seal fell 99 s behind. Nothing was lost. 0.2.0 does not do this.
- **Cause,** by reading. `isOvertaken` in `ha/erase.go` does not ask what was deleted.
- **Why it is open.** No fix was tried. Only the finder's script shows it: the project has no test yet.
