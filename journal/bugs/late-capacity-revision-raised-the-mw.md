# A late revision of capacity put MW back on sale

Found by an independent model tester who followed leads. `amend` took revision 2 after revision 3, and 80 MW were sold where 20 were left.

**Cause.** Nothing remembered a capacity document's revision.

**Fix.** `list`, `postpone`, `amend` and `curtail` read documents through one method, which keeps their revisions beside the key, as a trader's folder does. The same revision with other MW is taken, since an operator may edit the file in a hurry.

**Cost.** One synced file for each revision. A key in another folder does not know them. Putting them in the ledger would mend that, and would need a field in four orders.

**Test.** `OfferedTermsTest.anOlderRevisionPutsNothingBackOnSale`

## In another folder

A folder now also remembers what each revision offered. If the present offer is none of those, it cannot tell which is newer, and stops until it is given `--newer`. That needs no field in the ledger.
If it is one of them, the document replaces that revision whole, so `amend` gives 0 MW to the lots that it has dropped. They used to stay on sale.

**Cost.** A second machine needs the option once, and so does the first after an amendment by a table. With fewer than 7 validators up, the comparison is with the listing.

**Tests.** `OfferedTermsTest.norDoesItOnAnotherMachine` and `whatARevisionDropsIsNotSold`.
