# UW5: a purge leaves a label of an HA target that began under 0.2.0 (open)

- **Found by** a model that tested the upgrade.
- **Showed.** The deletion and the purge got 204, and the label was still in the stores' manifests.
- **Cause,** by reading. It is a case of K52, whose entry lists it.
- **Why it is open.** No fix was tried. Only the finder's script shows it: the project has no test yet.
