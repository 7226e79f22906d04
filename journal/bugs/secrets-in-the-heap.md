# Secrets are not wiped from the heap

**Found by** a model's review of the arithmetic. **It is open.**

**How it shows.** A heap dump with its garbage has a key that the program has let go of. Whoever can read a process's memory can read that.

**The attempt.** I wiped a 32-byte array in a JVM with a validator's collector, and searched the process's memory for it. With no allocation in between, the wipe left no copy.
After 8, 20, 40 and 100 MB of other allocation, two of the four runs still had one: the collector had moved the array and left the old bytes. So wiping works only by luck.

**A second attempt** is in the history with its revert. Keys got a `destroy`, and reading one wiped every array that Gavel owns. The seed was then gone from a heap that is never collected, which would have passed the test.
But the dump still had its text, and two copies of the scalar that signs.

**Why not off the heap.** Keys are read through the JSON library's strings, which cannot be wiped, and are used by the JDK's TLS and by arithmetic on Java arrays, all of which copy them.
And a validator needs its share and its identity for as long as it runs, so whoever can read its garbage can read the live ones too. The commands that hold other secrets end within seconds.

**What guards them.** The systemd unit forbids core dumps and swap, so the heap reaches no disk.

**Test.** `SecretsInTheHeapTest` is expected to fail.
