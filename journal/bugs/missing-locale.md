# A locale that was named but not installed garbled arguments

**Found by** an independent model tester of files.

**How it showed.** `Tromsø` was refused, and `--reference Müller` was stored garbled, so a bid that a file had sent was placed again.

**Cause.** The launcher chose UTF-8 only for a locale *called* C or POSIX. Java falls back to ASCII if any part of the locale is missing.

**Fix.** The launcher asks `locale charmap`, and goes by its complaints too, since a missing `LC_TIME` alone has the same effect. Any word on the command line with a
damaged character is refused, and so is such a reference in a file. Stored references are not checked, so that a folder which has a garbled one still opens.

**Test.** `LauncherTest.javaGetsAWholeLocaleWithUtf8`, `ArgumentsTest.aWordThatWasGarbledIsRefused`, `TypedTextTest.aReferenceThatWasGarbledIsRefused`.
