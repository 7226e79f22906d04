# A folder kept every book for a border

**Found by** the author of books for borders, by reading.

**How it showed.** A firm that set only such books kept all their rows in memory, and each new process read them all.

**Cause.** Only a whole book let a folder leave earlier sets out.

**Fix.** A border's book sweeps its lots, so one that later ones have swept from all its lots is buried, as replaced single entries are. The rows that stay keep their ranks in ties, and a word that lands beneath them brings the past back.

**Cost.** The folder's shortcut has a rank for each standing row of such a book. A folder that is new, or far behind, still reads them all once.

**Test.** `BorderBookHistoryTest`.
