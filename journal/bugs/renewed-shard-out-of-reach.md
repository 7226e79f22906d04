# Clients could not reach processes that had moved

Found by an independent model tester of moves and placements.

Once all of a shard's listed machines were off, traders could not bid there, and `validator replace` named a retired machine: both asked only that shard for its moves. The TypeScript client followed no move at all.

A Java client whose every dial in a shard has failed asks another shard, and so does `Probe.moves`. Replies over HTTP say when their shard's moves have changed, and the TypeScript client then fetches and verifies them. Asking around at each failed dial was rejected, since a crowd would do that whenever one validator is down.

It costs nothing while no process has moved. The tests are `MovedMachinesTest` and `web/test/moves.test.ts`.
