# One account on many connections kept a rival's book out

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** An account with no money flooded each validator on 300 connections. A book of 5,000 rows that began 20 s before the close missed it.

**Cause.** The queues at the port and before the check gave each connection a turn, and an equal part of their room. That protects an account from forgers who use its name, but connections are free.

**Fix.** `RoundRobin` and `EqualParts` have two levels. Parties share equally, and each party's connections share its part. In the core the party is the account that an entry names.
At the port it is the key that the connection has proved, or else its address. The queues for reads use the same class, and so have the same rule.

**Cost.** One more map for each sender in a queue. In an overload, clients that prove no account and share an address share one turn.

**Tests.** `ManyConnectionsTest`, and `OldestFirstTest` for the forgers. In the tester's script the rival now wins all 500 lots.
