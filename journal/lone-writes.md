# The cost of a lone write

## Problem

A fleet's server takes 400 writes/s, so nothing batches. At 600 paced writes/s, `4b5aa8b` used 765 us of CPU per
write in the servers and the gateway, against 20 us in the servers at depth 128. Three idle servers used 2.4% of a
core. `benchmarks/run paced guests` measures both.
