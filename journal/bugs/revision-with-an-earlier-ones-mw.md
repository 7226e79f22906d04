# An outdated revision passes if the latest has an earlier one's MW

Found by an independent model tester of the fix for capacity revisions, and shown on an embedded cluster.

A machine tells which revision is on offer by its MW. Revision 1 offers 20 MW, another machine gives revision 3 with 20 again, and the first then takes revision 2 with 80, without `--newer`.
By reading, the same happens in an outage so deep that no amendment can be read, since the machine then compares with the listing.

**Open.** The ledger would have to keep the revision's number with each amendment.

**Test.** `OfferedTermsTest.norIfTheLatestHasTheMegawattsOfAnEarlierOne`.
