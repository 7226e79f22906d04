# A handover ended before every old validator had its proof

**Found by** the full test run, in which `HandoverTest.aRepeatNeedsOneOldValidatorWhateverTheQuorum` timed out once.

**How it showed.** All old validators but one were stopped just after `hand-over` had succeeded. The last one could not prove the final state, so a
repeat of the command waited until its time ran out.

**Cause.** The command ended as soon as one validator had the final checkpoint's certificate. A vote that reaches a process before it has computed
the checkpoint is dropped, and asked for again 300 ms later. By then its peers were gone.

**Fix.** The command ends only once each old validator that answers has the certificate, or after 10 s.

**Cost.** Up to 10 s, if an old validator hangs or lies.

**Test.** `HandoverTest.itEndsOnlyOnceEveryOldValidatorInReachCanStandAlone`, which times out without the fix. The test that first showed it is unchanged.
