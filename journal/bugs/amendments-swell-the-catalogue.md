# Each amendment that a trader saw slowed all its later commands

**Found by** an independent model tester of limits.

**How it showed.** After 600 changes to an auction of 28,000 amended lots, the folder's list of auctions had 129 MB. A `bid put` took 8 s, and missed a later close.

**Cause.** `Catalogue` appended every form of an auction to its file, and kept each in memory.

**Fix.** It keeps the latest, and replaces the file when that is over twice what it needs, and over 64 KB.

**Cost.** A process that writes at that moment may lose its write, which is read from the cluster again.

**Test.** `CatalogueTest`.
