# An outdated bid document overrides the revision that waited beside it

**Found by** an independent model tester of the clients.

**How it showed.** In a short outage `bid set` waited with revision 2, for 10 MW, and a retry of revision 1, for 400 MW, began two seconds later. Both got A01, and the 400 MW stood.

**Cause.** `RevisionClaim.make` compares revisions once, in whichever order the commands wake. If revision 1 is first, both pass, and the command that began later wins.

**Fix.** A command notes its revision as soon as it has read the file, before any wait. The tester's test had the older command check before the newer had begun, which no two commands can do, so it now plays the real order.

**Cost.** One more synced file. A document that is then refused outdates the earlier ones too.

**Test.** `OverlapsInOneFolderTest.aDocumentDoesNotOverrideTheLaterRevisionThatWasSentMeanwhile`.
