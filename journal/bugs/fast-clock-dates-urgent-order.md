# A fast clock dated an urgent order

**Found by** an independent model tester of the operator's tools.

**How it showed.** With one of four validators up and the exchange's clock 4 s ahead, `suspend` was signed with that clock's time. In the last seconds it would have been dated after the close.

**Cause.** The client asks again until a validator bears its clock out, and allowed that each answer might be as old as the first question. So a clock that was 4 s ahead passed after 3 s.

**Fix.** The answer's time, less the time since the command began, must be within a second of that clock.

**Cost.** With fewer than 7 up, an answer that takes over a second to come back bears out nothing, and the client asks again.

**Test.** `ClockReadingTest.anAnswerThatCameLateBearsOutOnlyAClockThatIsRight`.
