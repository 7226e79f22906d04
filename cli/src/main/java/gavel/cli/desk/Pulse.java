package gavel.cli.desk;

import gavel.protocol.api.AuctionInfo;
import java.util.Optional;

/**
 * What the last push said of the present. A page asks every few seconds, which costs the validators nothing.
 *
 * @param witness the validator that pushed it, unless the next is overdue, as it is without a quorum
 * @param latest the latest auction with the name that was asked for
 */
record Pulse(Optional<Integer> witness, Optional<AuctionInfo> latest) {}
