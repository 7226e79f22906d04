# An archived auction was said to take another key

**Found by** an independent model tester of the trader's clients.

**How it showed.** After a change of key, commands said of an archived auction that it "takes another key", though the folder had both.

**Cause.** A comparison tries each key, and gave the newest one's refusal.

**Fix.** It starts with the key that signed the folder's entries there. For a folder with none there, a validator says that the auction is archived before it objects to the key.

**Cost.** One lookup in the store for a question that is refused.

**Test.** `ArchivedBidsTest`.
