package gavel.sim;

import gavel.core.Validator;
import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.core.message.RollMessage;
import gavel.protocol.Address;
import gavel.protocol.quorum.Boots;
import gavel.protocol.quorum.Vote;
import gavel.sim.cast.Keys;
import gavel.sim.world.Agenda;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * All liars sign any roll as soon as one honest process has, however far behind that is, and date it far ahead. So a roll needs only
 * the fewest honest signers.
 */
final class RollAccomplices {
    private static final Duration HELD_BACK = Duration.ofMillis(400);
    private static final long AHEAD_NS = 3600 * Agenda.SECOND;

    private final Keys keys;
    private final Set<Integer> liars;
    private final Set<Digest> signed = new HashSet<>();

    RollAccomplices(Keys keys, Set<Integer> liars) {
        this.keys = keys;
        this.liars = liars;
    }

    /** Passes a message to its receiver. A liar's second round comes late, so that what it names is old by then. */
    void deliver(Validator to, Peer from, Address at, Message message) {
        if (message instanceof RollMessage.Recall && liars.contains(from.validator())) {
            to.self().host().after(HELD_BACK, () -> to.onMessage(from, at, message));
        } else {
            echo(to, from, message);
            to.onMessage(from, at, message);
        }
    }

    private void echo(Validator caller, Peer from, Message message) {
        if (message instanceof RollMessage.Signed(long number, Digest statement, Vote vote)
                && !liars.contains(from.validator())
                && signed.add(statement)) {
            for (int liar : liars) {
                Boots boots = Boots.none(keys.cluster().size()).with(liar, Integer.MAX_VALUE);
                Vote echo = Vote.cast(
                        keys.cluster(),
                        from.shard(),
                        statement,
                        liar,
                        vote.timeNs() + AHEAD_NS,
                        boots,
                        keys.identity(liar));
                caller.onMessage(new Peer(liar, from.shard()), new RollMessage.Signed(number, statement, echo));
            }
        }
    }
}
