# Every user of the machine could read the amount of `bid place`

Found by an independent model tester of secrecy.

**How it showed.** `ps` showed the amount for as long as the command ran, which in an outage is long.

**Cause.** It is an argument, and the launcher passed it on as one.

**Fix.** The launcher's first step is to start itself again with those words in its environment, which only the owner can read.

**What cannot be fixed.** The kernel publishes the arguments before any of our code runs. So they show for a few milliseconds, and an audit of
every `exec` records them. Only dropping the argument would end that, and every script that follows the manual uses it. Files and the desk have no such moment.

**Cost.** One more start of bash for those two commands.

**Test.** `LauncherTest.anAmountReachesJavaOutsideItsCommandLine`.
