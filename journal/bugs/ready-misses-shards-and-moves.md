# `exchange ready` missed added shards and moved processes

Found by an independent model tester of moves and placements.

After 2 s of silence it took the shards from the cluster file, and exited with 0 while an added one was off. It also dialled all processes before any had told it of moves, and called the moved ones unreachable.

It says that the cluster is ready only once validators have agreed on the placement. `Client.find` asks the shard for moves when one process does not answer, and serves every such question.

It costs one more read, and a few for each process that is down. The tests are in `PlacementTest` and `MovedMachinesTest`.
