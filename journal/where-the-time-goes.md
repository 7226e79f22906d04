# Where the time goes

## The question

On one 32-core machine, 21 validators and the load starve each other, and there is no round trip. So a run there cannot say how much of
the rush and the close is arithmetic, and how much is waiting for messages or for the slowest machine. That needs four cores for each validator:
21 machines, and 14 for the load, 20 ms apart. The days are the standard one with 1% of late bids, calm and with 7 validators silent from 3 s before the close.
