# An HTTP request whose client hung up stayed in memory for good

`HostileClientsTest` filled a heap of 384 MB with seed 2, and an independent model tester of the client port traced it. After 64 rounds a validator held 62,631 streams of closed connections, and 373 MB.

`ServerLoop` ended a request's charge in the response's end handler, whose comment said that Vert.x also calls it at a close. Vert.x 5.2 calls only the close handler then, in both versions of HTTP.
So a request that was not answered before its client left stayed in the loop's map, with its stream and its body, charged to nobody. A reset stream stayed charged to its open connection, a reader of a result kept its place, and a watch went on being worked out. 6.0.0 has the same lines. A closed browser tab was enough, and a larger heap only took longer.

Either handler now ends the request, once. It costs one more look into the map for each request. `HeldRequestsTest` hangs up in both versions, and resets streams.
