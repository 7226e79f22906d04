# The vector code could stay cold for good, while the process claimed its speed

**Found by** a review of what the code assumes of its libraries, and again by a run of the 256-bit tests.

**How it showed.** Every test that waits for warm vector code failed, each after two minutes. C2 had compiled `NarrowProducts.square`, and it still allocated.
Arithmetic then stayed on longs, but `Fields.slowness` gave the figure for vectors, so a process told its peers up to seven times the rate that it could open.

**Cause.** The slowness was worked out once, from the machine. And in the tests, `FieldTest` ran both vector fields in a JVM that later tests used.
These fresh JVMs had 256-bit vectors, and 20 s to become warm, which takes about one:

| what ran first | stayed cold |
| --- | --- |
| nothing | 0 of 48 |
| `FieldTest`'s cases on the narrow field | 0 of 48 |
| those on the wide field | 0 of 12 |
| both | 11 of 48 |

The likely reason is that both widths then share the type profiles inside the Vector API. That was not examined. No program uses both.

**Fix.** The slowness follows `warm`, so it is right whatever keeps the code cold. Each test class of `crypto` has a JVM of its own, and after one wait in vain the other tests fail at once.

**Test.** `WarmerTest`.
