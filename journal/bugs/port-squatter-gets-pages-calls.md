# An open page gave its token and amounts to whoever took the desk's port

Found by the model that fixed [the same fault in Python](port-squatter-gets-book.md).

**How it showed.** After the desk was killed, a listener on its port got the token with the page's next poll, and any amount that was typed. With that token it could also have passed Python's challenge. The page believed its answers.

**Cause.** The page trusted the port.

**Fix.** The page keeps only a hash of the token. Half of it is a pass, and half a key under which both ends encrypt every body with AES-GCM. An answer that does not decrypt is never believed.
A challenge before each call would leave a gap, since the browser may open a new connection. A WebSocket has no such gap, but would be a second transport for every route.

**Cost.** One encryption each way. Programs' calls are as before.

**Left.** The listener still sees paths, files' names and sizes. A page that is reloaded is the listener's own, and can read the tab's key. No script can prevent that, as a browser cannot tell who serves a loopback port.

**Test.** `meant.test.ts`, "whoever has a stopped desk's port".
