package gavel.rehearsal.lies;

import gavel.core.host.Peer;
import gavel.core.host.Threshold;
import gavel.core.message.CloseMessage;
import gavel.core.message.LaneMessage;
import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.protocol.Listing;
import gavel.protocol.lane.BatchCertificate;
import gavel.protocol.lane.BatchId;
import gavel.protocol.lane.CertificateBundle;
import gavel.protocol.lane.LaneId;
import gavel.protocol.lane.Stamp;
import gavel.protocol.lane.Stamps;
import gavel.protocol.lane.Votes;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;

/**
 * Keeps a certificate of every batch, made as early and as large as its own vote can. Just before the close it asks each
 * owner to record all of its own, to swell the owner's report. After the close it shows them all to everyone, and asks
 * for them back. It keeps its own report to itself, so that the cut needs the others'.
 */
final class Hoarding implements Deceit {
    private static final Duration BEFORE_THE_CLOSE = Duration.ofMillis(200);

    /** A peer looks at no more than this from one sender in a second. */
    private static final int SIGNATURES_AT_ONCE = 23_000;

    private static final Duration BETWEEN_BUNDLES = Duration.ofMillis(1_100);

    /** What it has overheard of one auction. */
    private final class Hoard {
        final VoteCounter counter = new VoteCounter(forger, Hoarding.this::earlyVote);
        final List<BatchCertificate> certificates = new ArrayList<>();
        final Set<BatchId> withEntries = new HashSet<>();
        final Map<LaneId, Stamps<Stamp>> recorded = new HashMap<>();

        void hear(LaneMessage.Tick tick) {
            certificates.addAll(counter.count(tick, lane -> forger.cluster().has(lane.owner())));
            tick.batch().ifPresent(batch -> {
                batch.header().records().forEach(recorded(batch.header().lane())::add);
                if (batch.header().count() > 0) {
                    withEntries.add(batch.id());
                }
            });
        }

        boolean needsARecord(BatchCertificate certificate) {
            return withEntries.contains(certificate.batch())
                    && !recorded(certificate.batch().lane()).reaches(certificate);
        }

        private Stamps<Stamp> recorded(LaneId lane) {
            return recorded.computeIfAbsent(lane, _ -> new Stamps<>());
        }
    }

    private final Forger forger;
    private final Map<Digest, Hoard> hoards = new HashMap<>();

    Hoarding(Forger forger) {
        this.forger = forger;
    }

    @Override
    public void hear(Peer from, Message message) {
        overhear(message);
        if (from.shard() == forger.peer().shard() && message instanceof LaneMessage.Tick tick) {
            Optional.ofNullable(hoards.get(tick.auction())).ifPresent(hoard -> hoard.hear(tick));
        }
    }

    @Override
    public void send(List<Peer> to, Message message, BiConsumer<List<Peer>, Message> onward) {
        overhear(message);
        if (!(message instanceof CloseMessage.Sealed)) {
            onward.accept(to, message);
        }
    }

    private void overhear(Message message) {
        if (message instanceof LogMessage) {
            Records.find(message, Listing.class).forEach(this::plan);
        }
    }

    private void plan(Listing listing) {
        Digest auction = listing.id(forger.cluster());
        long nowNs = forger.host().wallNs();
        if (listing.closeNs() > nowNs && !hoards.containsKey(auction)) {
            Hoard hoard = new Hoard();
            hoards.put(auction, hoard);
            Duration left = Duration.ofNanos(listing.closeNs() - nowNs);
            if (left.compareTo(BEFORE_THE_CLOSE) > 0 && left.toDays() == 0) {
                forger.host().after(left.minus(BEFORE_THE_CLOSE), () -> strike(auction, hoard));
            }
        }
    }

    private Votes earlyVote(Digest auction, BatchId batch) {
        Votes.Batches padded = new Votes.Batches(Collections.nCopies(Votes.MAX_BATCHES, batch));
        return new Votes(padded, forger.voteAt(padded.statement(auction), 1));
    }

    private void strike(Digest auction, Hoard hoard) {
        List<BatchCertificate> all = List.copyOf(hoard.certificates);
        int atOnce = SIGNATURES_AT_ONCE / (forger.cluster().quorum() + 1);
        for (Peer owner : forger.shard()) {
            List<BatchCertificate> its = all.stream()
                    .filter(certificate -> certificate.batch().lane().owner() == owner.validator())
                    .filter(hoard::needsARecord)
                    .limit(atOnce)
                    .toList();
            show(List.of(owner), auction, its, true);
        }
        List<LaneMessage.Height> everything = all.stream()
                .map(certificate -> certificate.batch().lane())
                .distinct()
                .map(lane -> new LaneMessage.Height(lane, 1))
                .toList();
        Duration delay = Duration.ZERO;
        for (List<BatchCertificate> some :
                all.stream().gather(Gatherers.windowFixed(atOnce)).toList()) {
            delay = delay.plus(BETWEEN_BUNDLES);
            forger.host().after(delay, () -> {
                show(forger.shard(), auction, some, false);
                forger.broadcast(new LaneMessage.AskCertificates(auction, everything));
            });
        }
    }

    private void show(List<Peer> to, Digest auction, List<BatchCertificate> certificates, boolean claimed) {
        certificates.stream()
                .gather(Gatherers.windowFixed(Threshold.CERTIFICATES_IN_A_MESSAGE.standard()))
                .map(some -> new LaneMessage.Certified(auction, CertificateBundle.of(some, List.of()), claimed))
                .forEach(message -> forger.host().send(to, message));
    }
}
