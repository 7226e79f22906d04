# `exchange ready` missed added shards and moved processes

Found by an independent model tester of moves and placements.

After 2 s of silence it took the shards from the cluster file, and exited with 0 while an added one was off. It also dialled all processes before any had told it of moves, and called the moved ones unreachable.

It says that the cluster is ready only once validators have agreed on the placement. When one process does not answer, `Client.find` waits for the others' replies, which bring the moves, and asks again. A first attempt asked the shard for them, which hid the cause of a failure for 15 s if the others were silent.

It costs one more read, and up to 2 s for a shard that is down. The tests are in `PlacementTest` and `MovedMachinesTest`.
