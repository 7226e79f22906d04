# An archived auction was said to take another key

**Found by** an independent model tester of the trader's clients.

**How it showed.** After a change of key, commands said of an archived auction that it "takes another key", though the folder had both.

**Cause.** A comparison tries each key, and gave the newest one's refusal.

**Fix.** It starts with the key that signed the folder's entries there. A folder with none there still starts with the newest.

**Cost.** None.

**Test.** `ArchivedBidsTest`.
