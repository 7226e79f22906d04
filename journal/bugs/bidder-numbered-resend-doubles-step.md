# A curve that was sent again with line numbers stood twice

Found by a model's review of the trader's rules.

**How it showed.** A file of two steps was sent, and then the same with a column `line`. The trader meant 120 MW and bought 190.

**Cause.** A numbered row looked only at its own line, so its first copy stayed on the line that Gavel had chosen.

**Fix.** `OtherLines` looks at the bids that the request leaves standing. One with the row's reference stops the request. For a row with none, one with its amount on a line that Gavel may have chosen needs `--further`.
Moving the bid instead would take a withdrawal and a bid, and the close could fall between them.

**Cost.** A program that opens a new line with the very amount of line 1 needs `--further`, a reference, or both rows in one file. It can no longer spread one reference over lines in separate commands.

**Tests.** The first three of `WrongBidTest`.
