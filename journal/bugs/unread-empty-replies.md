# Replies with no body were not counted, and ran a validator out of memory

**Found by** an independent model tester of the API.

**How it showed.** A client with no key asked for results over HTTP/2 and read nothing. At 2,800 MiB the validator died after 67 s.

**Cause.** Memory was charged by stage. A reply of 204, 302, 304 or 502 passed no budget, and nothing counted a request's headers, or a request that waited for its reply.

**Fix.** Each request has a `Charge` from its arrival: its stream, headers and body. It passes to the reply until the socket has taken that. Every reply ends in `Unread`.
The budget closes the connection with the most bytes times age. Age now counts only up to the longest poll, or an honest reader whose polls overlap would in time be the worst.

**Cost.** Each request takes the budget's lock twice. Waiting requests now share the eighth of the heap that unread replies had.

**Test.** `HeldRequestsTest`.
