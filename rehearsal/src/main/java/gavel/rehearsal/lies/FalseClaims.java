package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.message.LaneMemory;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.message.RecoveryMessage;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.Claim;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Claims what it never acked. It asks owners to record every batch, and hands a recovering peer any claims and any
 * clock.
 */
final class FalseClaims implements Deceit {

    private final Forger forger;
    private final Map<Digest, VoteCounter> counters = new HashMap<>();

    FalseClaims(Forger forger) {
        this.forger = forger;
    }

    @Override
    public void hear(Peer from, Message message) {
        if (from.shard() == forger.peer().shard() && message instanceof LaneMessage.Tick tick) {
            counters.computeIfAbsent(tick.auction(), _ -> new VoteCounter(forger))
                    .count(tick, lane -> forger.cluster().has(lane.owner()))
                    .forEach(certificate -> claim(tick.auction(), certificate));
        }
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {

        onward.accept(
                to,
                message instanceof RecoveryMessage.Tell
                        ? (Message) Records.rewrite(message, LaneMemory.class, this::falsify)
                        : message);
    }

    private void claim(Digest auction, BatchCertificate certificate) {
        Peer owner = new Peer(certificate.batch().lane().owner(), forger.peer().shard());
        if (!owner.equals(forger.peer())) {
            CertificateBundle bundle = CertificateBundle.of(List.of(certificate), List.of());
            forger.host().send(List.of(owner), new LaneMessage.Certified(auction, bundle, true));
        }
    }

    private LaneMemory falsify(LaneMemory memory) {
        List<Claim> claims = new ArrayList<>();
        for (BatchCertificate certificate : memory.certificates().certificates(forger.cluster())) {
            for (int left = 4; left > 0; left--) {
                long offNs =
                        Duration.ofMillis(forger.random().nextInt(-200, 200)).toNanos();
                int number = forger.random().nextInt(-1, certificate.number() + 3);
                try {
                    claims.add(new Claim(certificate.batch().lane(), number, certificate.stampNs() + offNs));
                } catch (IllegalArgumentException _) {
                    // No peer would decode it either.
                }
            }
        }
        return new LaneMemory(memory.certificates(), claims, memory.promises(), Long.MAX_VALUE);
    }
}
