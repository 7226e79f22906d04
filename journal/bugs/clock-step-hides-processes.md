# A step of the wall clock hid a local cluster's processes

**Found by** a run of the tests during which the clock stepped by 14 s. `cluster status` called running validators stopped, and `cluster down` left them running.

**Cause.** `process.json` held an id and a start time, to tell a reused id. On Linux the JDK adds the boot time to a count of ticks, and the boot time moves with the wall clock.

| option | why not |
| --- | --- |
| a wider tolerance | any step can be larger |
| the start time less that of process 1 | process 1 may be hidden, and in a container it is the same in every run |
| the config's path, at the end of the command line | the JDK reads only the first 4 KiB of that, and the class path is longer |

**Fix.** `PidFile` puts the path of the file itself ahead of the class path, and looks for that. `PidFileTest`.

`Drafts` also names a process by its start time, and was left. There a step can make a command delete another's unfinished file, so that the other fails with an error and loses nothing.
Going by the id alone would instead leave a secret's draft behind whenever the id is reused.
