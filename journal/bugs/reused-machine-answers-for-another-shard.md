# A reused machine answered for another shard

Found by an independent model tester of moves and placements.

`exchange accounts` listed one shard's accounts twice with exit 0, and good bids were refused. A validator has one TLS key for all its shards, and nothing else was checked.

Both ends of a framed connection name their shard in ALPN, so no request reaches the wrong one. A second name stands for any other shard, which tells a wrong process from one of an earlier release. A greeting after the handshake was the other way, but older clients would have failed at it before they could be told to upgrade. Over HTTP each reply names its shard, and the TypeScript client and `Probe` check.

It costs 36 bytes in a handshake, and a header. The tests are `MovedMachinesTest` and `web/test/moves.test.ts`.
