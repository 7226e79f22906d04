package gavel.cli.desk;

import gavel.protocol.api.AuctionInfo;
import java.util.Optional;

/**
 * What the last push said of the present. A page asks every few seconds, which costs the validators nothing.
 *
 * @param witness the validator that pushed it, unless the next is overdue, as it is without a quorum
 * @param asOfNs the validators' time up to which the folder has all that other machines have receipts for
 * @param latest the latest auction with the name that was asked for
 */
record Pulse(Optional<Integer> witness, Optional<String> asOfNs, Optional<AuctionInfo> latest) {}
