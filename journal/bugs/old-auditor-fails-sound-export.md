# The auditor of 4.0.0 called a sound export `FAILED`

**Found by** two independent model testers of the operator's tools.

**How it showed.** An auction was open when the rules changed. On 5.0.0's export of it, 4.0.0's `audit` said "no Command has tag 9" and `FAILED`. 4.0.0 could not export it, though the changelog said so.

**Cause.** The block that adopts the rules is in that auction's stretch of the log, and the export still had version 1.

**Fix.** An export whose log has newer rules has version 2, which 4.0.0 refuses as a later format, with exit code 2.

4.0.0 still cannot make that export, and is told to upgrade. It would have to replay a block that it cannot decode, and the chain of hashes lets no validator leave that out. The changelog now says so.

**Test.** `DamagedExportTest.oneWithNewerRulesHasAVersionThatOlderAuditorsRefuse`.
