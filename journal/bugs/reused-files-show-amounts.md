# A list's order, and a repeated file's deposits, followed the amounts

An independent model tester of secrecy found both, by reading one validator's disk.

| how it showed | cause | fix |
| --- | --- | --- |
| A book that was made of `bid list` sent its unchanged prices first. | The list was in rank order, and an unchanged price keeps its rank. | The list goes by lot and line. At first it went by the lines' earliest ranks. Another tester found that those still showed it, since an unchanged row can keep the rank of an undated entry that is not listed. |
| A file was sent again after listings with deposits, a credit limit, and deposits. Rows that the new standard deposit covered went with that, and the others with their own. | A waiting bid was sealed afresh just if it could not be carried over. | A row's higher deposit is always taken for a bid that waits from a credit limit. Any other waiting bid that its deposit does not cover stops the command. |

**Cost.** A list shows a bid's earlier amounts beside it, and no longer in the order of time.

**Test.** `ReusedFilesTest`.
