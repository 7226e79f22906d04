package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.Message;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.opening.Endorsement;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;

/** Liars who pool their keys and all that they hear. They share one thread, so only the simulator has them. */
public final class Cabal {
    private final SortedMap<Integer, SigningKey> identities;
    private final List<Scheme> schemes;
    private final Map<Peer, BiConsumer<Peer, Message>> cores = new LinkedHashMap<>();
    private final Map<Digest, Peer> withholders = new HashMap<>();

    /** @param identities each member's, by validator */
    public Cabal(SortedMap<Integer, SigningKey> identities, List<Scheme> schemes) {
        this.identities = identities;
        this.schemes = schemes;
    }

    /** Gives a member's new process its part in each scheme. */
    List<Deceit> enlist(Forger forger, BiConsumer<Peer, Message> core) {
        cores.put(
                forger.peer(), (from, message) -> forger.host().after(Duration.ZERO, () -> core.accept(from, message)));
        return schemes.stream()
                .<Deceit>map(scheme -> switch (scheme) {
                    case FALSE_WORD -> new FalseWord(forger);
                    case FALSE_AMOUNTS -> new FalseAmounts(forger, this);
                    case RELAY -> new Relay(forger, this);
                    case TAKE_TURNS ->
                        new TakingTurns(
                                forger,
                                identities.headMap(forger.peer().validator()).size() + 1);
                })
                .toList();
    }

    /** Every member's signature. */
    List<Endorsement> endorse(Digest statement) {
        return identities.entrySet().stream()
                .map(member ->
                        new Endorsement(member.getKey(), member.getValue().sign(statement)))
                .toList();
    }

    /** The other members' cores in the hearer's shard take the message as if it had been sent to them. */
    void passOn(Peer hearer, Peer from, Message message) {
        cores.forEach((member, core) -> {
            if (member.shard() == hearer.shard() && !member.equals(hearer)) {
                core.accept(from, message);
            }
        });
    }

    /** The one member that is not to confirm this claim: the first of whom this is asked. */
    boolean isWithholder(Peer member, Digest claim) {
        return withholders.computeIfAbsent(claim, _ -> member).equals(member);
    }
}
