# A repeated Python job bid in the next auction of the same name

**Found by** an independent model tester of the clients, on real processes.

**How it showed.** A job that had won was run again after the exchange had listed another auction under that name. Its book stood there. The command line refuses that.

**Cause.** `Desk.auction` takes the latest listing of a name, and only the commands looked for an earlier one.

**Fix.** An auction that was found by such a name can be read, but takes no book. Its id does. TypeScript's `client.auction` also finds the latest, and is unchanged: its programs seal for an id, and have no call that is safe to repeat by name.

**Test.** `test_awards_have_megawatts_deliveries_references_and_charges`, at its end.
