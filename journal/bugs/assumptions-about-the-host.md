# Three wrong assumptions about other software

A model's review of 3.0.0 checked what the code assumes against the sources of RocksDB, systemd and the JDK.

**RocksDB does not look at every table when it opens.** With a limit on open files it opens 16. A store that had lost another started as sound, and stopped at the first read of it.
`Database.requireEveryFile` now looks for tables as well as blob files. `StoreTest.anyOfManyTablesIsMissedAtTheStart` fails without that.
Its first version made tables by compacting after each write, and got one table, since every commit also writes the log's position.

**`time-sync.target` waits for nothing** unless the administrator has enabled a service that holds it back. A process that boots with its clock past a close seals that auction for good.

| option | why not |
| --- | --- |
| a step in the install guide | the default would stay unsafe |
| want `systemd-time-wait-sync` | it is made for systemd's own time service |
| wait for the kernel's flag at every start | a crash during a long outage of the time servers would keep the validator down |

The unit now waits for that flag, as `timedatectl` reports it, once after each boot. `AwaitClockTest` runs the script against a stand-in. It has not run under a real systemd.

**The JDK cannot open a folder on Windows,** so the library could store neither a key nor a bid there. `DurableFiles.syncFolder` skips that sync on a file system that is not POSIX, and a file is
now opened for writing to be synced. `DurableFilesTest` checks this on Jimfs's model of Windows. It has not run on Windows itself.
