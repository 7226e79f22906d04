# A receipt from a dead owner's last batches could not always be given again

**Found by** reading the core, after soaks had shown lookups that stayed `pending`.

**How it showed.** With whole validators in memory. An owner gives a receipt and dies, and its last messages have reached only some peers. Every other validator then
answers `pending` for that slot until the cut. It did not show on real processes, in 64 kills just after a receipt, over uneven links and with skewed clocks.

**Cause.** Peers ack the first aim that their own certificate meets, or the owner's record. With the owner gone they may hold different certificates, and a record may
have too few votes. A lane's first batch has no aim at all. Nothing made them agree again.

**Fix.** For a stalled lane, whoever asks for acks also exchanges the certificate of its tip with every peer. Peers ack that certificate's stamp as well, as they would a record of it.
The tip's is used because an old lane's other certificates are pruned at once. An ack that an existing claim already covers no longer needs room for another claim.

**Also.** A voter that lacked the certificate behind a record asked the owner in every tick until the close, even if the owner had died with it. It now asks such an owner after 2, 4, 8 and so on ticks.

**Cost.** A lookup in a stalled lane adds two small messages to each peer, ten times a second at most. A wait takes seven stamps from a validator, and not five.

**Tests.** `ReceiptsOfADeadOwnerTest` and `DeadLaneTest`.
