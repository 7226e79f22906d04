# An instruction with slow answers lost to an earlier one

**Found by** a model tester of the trader's commands. It was a known issue of 4.0.0.

**How it showed.** One machine confirmed 1,900. Another, whose answers took 2.5 s, then gave 50, and was told that a later instruction had taken its place. If the 1,900 was held instead, the 50 was confirmed and then displaced.

**Cause.** The date was a lower bound of the command's start, and so as early as the answers were slow.

**Fix.** The date is now an upper bound, so a held earlier word always loses. A word that the read shows between the two bounds may be earlier or later, and [nothing can tell which](../order-of-instructions.md#commands-that-overlap). The command then sends nothing and says so. Given again, it goes through.

**The script** expects 50 to stand without a second try. That would take a guess, which is wrong when it is the questions that were slow.
The copy gives the same command once more, over the same slow line, if it exits with 2 and says "nothing was sent" and "give it again". So adapted, it exits with 1 on 4.0.0 and with 0 on 3b12999e, and its control with 0 on both. Each ran once.

**Cost.** That refusal.

**Test.** `DatingTest.andAfterOneThatIsNewer`, which was expected to fail, and `OrderTest.slowAnswersCallNoEarlierWordALaterOne`.
