# An amount with a comma filled the column that its row had left off

**Found by** the model that fixed [ragged rows](ragged-row.md), as what that fix left.

**How it showed.** `north,1,200.00` under `lot,reserve,deposit` sealed a reserve of 1.00, with a deposit of 200.00.

**Cause.** Only a row of the wrong width was tried in a second reading. One cell too many and one too few make the right width.

**Fix.** A full row between commas is refused if an amount without cents and the next cell make one amount, the row also reads that way, and there is a second sign:

| sign | example |
| --- | --- |
| the second cell has three digits and cents, where the first has none | `1,200.00` |
| it is `00` or `000`, or an amount with a leading zero | `12,00`, `1,000`, `1,050` |
| only the second cell has a euro sign | `1,200€` |
| another row of the file leaves cells off | `north,980` above `south,1,200` |

An independent model tester then had 250.00 credited for `wind,98,250.00,150.00` under `account,balance,amount,note`, since the fix looked only at columns that are read.
Any column before a value now counts. But `north,50,120.00,300` under `lot,mw,reserve,deposit` is ordinary, so there other rows must have cents in that column, or leave cells off.

**What cannot be told.** `north,12,50` under `lot,amount,deposit`, in a file whose rows are all whole, is byte for byte what a spreadsheet saves for 12 and 50.
Refusing it would refuse the most ordinary file there is, so it is read as two cells.

**Cost.** A sound `north,12,100.50` is refused, until its 12 is written as `12.00`.

**Test.** `TypedTextTest.aRowWithTwoReadingsIsRefused` and `anOrdinaryRowIsRead`.

**Millions were missed,** as a further tester showed: `1,250,000.00` in a row that leaves off two cells was read as 1.00, since only two cells were joined.
Further groups of three digits now count as the second sign, if the last has cents or begins with a zero. A sound `1,250,300.00` in three cells is refused too.

**So were other spellings,** which a model found by trying them: `€1,250,500`, `€ 12,50`, `1,250.-`, `1 250,50` and `1,250,500 eur` were read as their first cell.
A euro sign before only the first cell, a dash for the cents and a space between thousands are now signs too, and the word may be in any case. A sound `€12,50` in two cells is refused until it is `€12.00,50`.
A bare `1,250,500` in a full row still cannot be told from three numbers.

**A unit or a word hid it,** as an independent model tester showed: `1,200.00€/MWh` and `1,200.00 net` were read as 1.00 with a note. Both are now refused, and with them a sound 1 whose note is `200.00 net`.
