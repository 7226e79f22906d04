# Lots with a border can fill a very small heap (open)

**Found by** an independent model tester of the operators' fixes.

**How it shows.** With heaps of 128 MB, four listings of 28,000 lots with a `border` were all taken, and validators exited with `OutOfMemoryError`, in two runs of two. Without the border they lived. Larger heaps were not tried.

**Likely cause,** by the tester's reading: a lot counts as a fixed number of entries, whatever its product.

No fix has been tried, and it has no test yet.
