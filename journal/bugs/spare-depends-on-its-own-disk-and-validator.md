# A spare forgot its shard, and missed a close

Found by an independent model tester of moves and placements.

Its shard was only in its data folder, so with a new disk it stayed free. It read the log only from its own validator, so with that down it knew of no close, and waited 30 s to take over.

It takes the shard whose latest move names its endpoint, once 2q - n processes there have told their moves. While none of its validator's processes is ready, it reads the log from others. Any validator's identity may now read the blocks, which every validator holds anyway.

While its validator is down it polls the first shard's health. The tests are in `SpareTest`.
