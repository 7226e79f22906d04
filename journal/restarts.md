# Restarts

## The problem

Two validators with 6 million stored bids were started at the close, on four cores together. Results took 66 s.

## The roofline

The entries are 2.3 GB, which is one or two seconds of a good disk. Hashing their slots takes 0.9 s of a core, and filing them in the three tables about 12 s.
The tables take 2.1 GB, so a checkpoint of them would cost a start as much reading as the entries do. Four fifths of the bids come in the last 90 s, and each
changes pages all over the hash tables. So a checkpoint that is fresh enough to help would be written again and again during the rush. A start therefore files the bids again.
