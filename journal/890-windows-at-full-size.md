# Windows at full size

## The question

At full size a small job of 0.3.0 waited for a batch and for the last of 134 stores ([780](780-where-the-time-goes-at-full-size.md)). Do windows and skipping end that, and what is then the slowest part?
On one machine, 300 stores lack the cores for the load, so that run shows only an overload. The set-up is the smallest that holds `full`.
