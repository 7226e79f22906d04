# One request from a stranger stopped any validator

An independent model tester of the rolls posted 513 entries in the layout of 3.0.0, for any auction id. The process exited, and one request to each stopped the cluster.

The port bounded the body in bytes, and old entries are shorter. `Intake` threw on the count, on the core's thread.

The port now counts, and answers 413. The core needed no such bound, so its check is gone. It costs nothing. `ApiTest` and `HostileClientsTest` show it.
