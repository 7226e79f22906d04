# A trader's trial of 6.0.0

A model tester that had written none of it tried for 45 minutes to pay or hear what it did not mean. It used four real validators, the command line, files, the desk's page and API, Python, Java and TypeScript.
It reproduced 18 finds: 8 wrong payments or false answers, 1 leak, and 9 true refusals or faults of the manual.

The oracle had passed the short histories of the command line by then. Every wrong payment lay outside its reach, in three places:

| place | finds |
| --- | --- |
| instructions that wait behind each other at the desk | a further bid replaced a waiting file's step, a dialog restored old megawatts, and `again` placed a price whose change had just failed |
| a saved list, after a book had moved its steps | a withdrawal succeeded while the step stood, and a new price landed on another step |
| TypeScript beside Java | a reference was not known after `bid again` |

So the simpler rules did not end the finds. They moved them to where a name is kept for later, and the lines may have changed meanwhile. Each has its file in [bugs](bugs).

About 600 mixed instructions under loss, pauses, kills and closes held, and so did 73 variants of files. One desk vanished after a pause, which four more tries did not repeat.
It did not reach sleeping machines, wrong clocks, throttled lines, handovers, proxies or very large books.

## Two finds that stay as rules

**A row that stands already does not take back a raise that waits elsewhere.** A bid stands at 300, and a desk that is cut off waits with 1,400. Another machine sends the file with 300, and later the desk sends 1,400.
Sealing such rows anew would mend that, and make its mirror: the desk waits with 100, a script resends the morning's file, and the trader pays 300. Nothing in a repeated file tells which is meant.
A repeat that does nothing is what scripts rely on, and `bid replace` and `bid set` always override. Not built.

**A row with a free `line` is a second bid, even below the first.** An export whose `line` column was a running row number put a correction of 70 on line 1, beside 700 on line 2.
A stop for a lower bid on a whole lot was proposed. It would halt every program that numbers several bids on a lot, so the command names the higher bid and goes on.
