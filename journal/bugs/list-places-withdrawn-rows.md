# Yesterday's list placed its withdrawn rows

Found by an independent model tester of the trader's commands.

**How it showed.** Monday's `bid list` was given to `bid send` for Tuesday. A row in the state `withdrawn` was placed, and 1,900 was charged.

**Cause.** Books and new bids had a reader each, and only the one for books looked at `state`.

**Fix.** They share one reader, which refuses a row that has ended. Leaving the row out would be a guess, since its amount may have been edited.

A tester of the clients then saw that the states which only a result gives were missing, such as `revoked`, which may be a thief's bid. They count as ended too.

**Cost.** A list with ended rows is refused for its own auction too, where they used to be passed over, and by `bid preview`.

**Test.** The second history in `cli/src/test/histories/files.txt`.
