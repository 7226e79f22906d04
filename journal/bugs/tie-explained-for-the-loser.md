# The board explained a tie for the bid that had lost it

**Found by** an independent model tester of the trader's clients.

**How it showed.** Anna's standby changed her bid, Bert bid her first amount, and her main folder asked for that amount again. The board said "Sold to bert", and then that Anna's bid was
the highest and earliest. `auction rows`, `bid list` and `bid replace` showed only her first stamp.

**Cause.** A bid that [comes back](unchanged-instruction-overridden.md) ranks from its affirmation, and its row keeps the rank that its receipt promises. Each reader took the row's rank for the tie's.

**Fix.** The board starts from the signed winner and its rank in the tie. It and `auction rows` say so if an equal bid with an earlier row lost, which only a comeback can cause.
A trader's folder has the affirmation's receipt, so `OwnBid.rank` is now the rank in a tie (`TieRanks`).

`bid receipt` had the same mistake: it wrote the first receipt of a bid that stood only by its affirmation, or not at all while that was unconfirmed. It now writes the affirmation's if anything came between the two.

**What lost.** Giving the row its later rank would make every such receipt prove a lost bid. A further field in the rows would change the hashes of every result, so the rows alone do not say when a loser came back.

**Cost.** None that a trader sees.

**Test.** `ComebackTest`, and `web/test/explain.test.ts`.
