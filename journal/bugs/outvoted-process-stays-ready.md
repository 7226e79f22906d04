# A process that a later start had outvoted stayed ready

Found by an independent model tester of moves and placements.

A copy of a host was started and stopped. It had the same address, so no move retired the first, whose votes no longer counted. Every check called it ready until the shard stopped.

A heartbeat now has its sender's boot, and a peer that knows a later one sends that back. The process retires once more than n - q peers show a later one that its own validator signed. One peer is not enough, since a start that died while it registered may have reached one. Starting anew by itself was rejected, since two living copies would outvote each other for ever.

A first attempt read only the replies that follow a new connection. It failed on real processes, since a link keeps two connections and the first machine never had to dial again.

It costs four bytes in a heartbeat. The tests are in `TwoProcessesTest`.

A model reader found that a copy which had reached n - q peers or fewer left the first process ready. It now says `replaced` while any living peer knows of the later start. It goes on voting, since its votes count with the others'. So `exchange ready` counts one fewer, which is what a quorum can use.
