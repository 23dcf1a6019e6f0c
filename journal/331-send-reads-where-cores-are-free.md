# Send reads where cores are free

## The question

Does steering by the kernel's delay shorten the tail on machines of unequal speed? On one machine all stores share their cores. The slice on three, with a query node in each zone, is the smallest cluster that can tell.
