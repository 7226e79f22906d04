# A command that is held up while Java starts overrides a later one

**Found by** an independent model tester of the trader's commands.

**How it showed.** A change to 190 was stopped 50 ms after its start. A change to 50 was confirmed two seconds later. The first went on, both exited with 0, and 190 was charged.

**Cause.** A command dated from the moment when Java had built it.

**Fix.** The launcher's first act is to note the machine's uptime, and `Launch` counts back to that. The process's own start was rejected: in `bash -c 'A; B'` the shell becomes B, which would then date from before A.

**Cost.** Where there is no `/proc/uptime` the launcher notes the wall clock, so a clock that is set while Java starts misdates that command. That has run only on Linux, with the file hidden. In a checkout, the time that `./gavel` takes to build does not count.

**Test.** `LaunchTest`, `LauncherTest.javaIsToldWhenABidWasGivenAndNoChildInheritsThat` and `withNoUptimeItIsToldByTheWallClock`.
