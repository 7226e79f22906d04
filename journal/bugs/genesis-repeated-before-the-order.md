# A repeated `genesis` fails while an added shard awaits its order

Found by an independent model tester of the placements' fixes. It is open.

Between the start of an added shard's process and `exchange place`, `validator genesis` exits with 1 and "another process has it open". Before the start and after the order, a repeat exits with 0. Nothing is changed or lost.

For a shard that awaits its order, the command ignores both the key folder's mark and the running processes, and so opens the store.

The marked test is `PlacementTest.genesisCanBeRepeatedWhileTheNewShardAwaitsItsOrder`.
