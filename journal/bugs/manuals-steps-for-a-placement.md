# The manual's steps for a placement left shards stuck

Found by an independent model tester of moves and placements.

`genesis` said that a new shard had begun if an earlier draft had left its mark, or if a slower administrator still ran a former process. Accepting a removal dropped the shard from the cluster file while it was in use, so its process could not refill.

A shard whose placement is not yet ordered has had no auction, so `genesis` now always prepares it. `accept` of a removal leaves the present placement in the file.

`genesis` of an added shard now needs the first shard to answer. The tests are in `PlacementTest`.
