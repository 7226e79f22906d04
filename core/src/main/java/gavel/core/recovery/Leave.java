package gavel.core.recovery;

import gavel.core.host.Peer;
import gavel.protocol.Address;
import gavel.protocol.Move;
import gavel.protocol.Moves;

/**
 * An organisation's word that one machine may be replaced. It is void once the process has moved on from there, since
 * nobody has said anything of the next machine.
 *
 * @param count that of the move which brought the process to that machine, or 0
 */
public record Leave(Takeover takeover, Address from, int count) {

    /** For the machine that runs the process by these moves. */
    public static Leave of(Takeover takeover, Moves moves, Peer peer) {
        return moves.of(peer.validator(), peer.shard())
                .map(move -> new Leave(takeover, move.address(), move.count()))
                .orElseGet(() -> new Leave(takeover, Address.LISTED, 0));
    }

    boolean isVoidedBy(Move move) {
        return move.count() > count || (move.count() == count && !move.address().equals(from));
    }
}
