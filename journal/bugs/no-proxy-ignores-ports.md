# `NO_PROXY` ignored ports and ranges

Found by a model reviewer.

**How it showed.** With `host:port` or `192.0.2.0/24` in the variable, clients still went through the proxy.

**Cause.** Both clients compared each entry only with the end of the host's name.

**Fix.** They also compare it with the host and port, and take a range for a validator whose address is a number. An entry that they cannot read is
passed over, since other programs share the variable. It cost nothing.

**Tests.** `DialerTest.thisMachineAndTheExceptionsAreReachedDirectly` and `web/test/proxy.test.ts`.

**A second fix.** A model tester saw that Java took `192.168/16` for the range around 192.0.0.168, while TypeScript passed over it. Both now pass over it, and the same tests have that entry.
