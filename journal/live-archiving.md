# Archiving on a running validator

Every validator had to stop in order to archive, which spent one of the cluster's spare places on a chore.

| option | verdict |
| --- | --- |
| the validator writes the archives | Not built. Its service may write only to its own folder, and that is worth keeping |
| the command opens RocksDB as a second reader | Not built. It could delete nothing, and would not see the write-ahead log |
| the validator lends its store through a socket (chosen) | The command runs the same code on a stopped store and on a running one |

Three things were safe only because nothing else ran.

- A read that finds no row says "excluded", and one that finds no entry counts towards a trader's quorum. Such reads now look at the archive's mark before and after.
- A compaction deleted every segment, including any that was written after it had listed the pointers. It now leaves those.
- A reader could hold a pointer into a segment that had just gone, and would have called the store damaged. It now reads the key again.

One of two validators, both needed, archived 774,000 bids in 11 s and took them back in 7 s, while it took 200 bids a second. Each second's longest wait was 85 to 185 ms
meanwhile, and mostly about 75 ms afterwards. That is one run, on four cores of a busy machine.
