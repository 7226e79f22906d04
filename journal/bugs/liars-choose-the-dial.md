# Liars kept a cornered client from dialling, and then chose whom it dialled

**Found by** a drawn day of [the crowd](../crowd.md), with six sitters and one silent validator.

**How it showed.** Two of 400 clients had only those among their connections, and lost bids from 1.9 s before the close.

**Cause.** A holder that tells of a long wait stops all dials in the last 2 s. Once that was lifted, each dial went to another liar, since their notices named every honest validator as a laggard.

**Fix.** Slow validators refuse copies, so dials stop only while two live connections sit on none. A client whose connections all hold its bid forgets the names of those that it could dial.

**Cost.** A slow day with seven killed has about ten more handshakes among 400 clients. Such a dial can meet a dead validator. Liars that refuse the copies still stop the dial.

**Test.** `CorneredTest`.
