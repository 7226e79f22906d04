package gavel.core.log;

import gavel.core.host.Backoff;
import gavel.core.host.Host;
import gavel.core.host.Peer;
import gavel.core.host.Repeat;
import gavel.core.host.Self;
import gavel.core.host.Timer;
import gavel.core.message.LogMessage;
import gavel.protocol.ledger.Checkpoint;
import gavel.protocol.ledger.Snapshot;
import gavel.protocol.log.Chain;
import gavel.protocol.quorum.Ballot;
import gavel.protocol.quorum.Certificate;
import gavel.protocol.quorum.Checks;
import gavel.wire.Digest;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Writes the ledger's checkpoints and gets each one certified. That happens beside the log and on a worker, so that
 * hashing every account never delays a block. Every honest process computes the same checkpoint, so a vote for one
 * promises nothing and needs no fsync.
 */
final class Checkpoints {
    /** Only a process that is catching up has more than one waiting, and {@link Backfill} returns to the rest. */
    private static final int MAX_WAITING = 4;

    private record Encoded(Checkpoint checkpoint, List<byte[]> pages) {}

    private final Self self;
    private final LogArchive archive;
    private final NavigableMap<Long, Ballot> waiting = new TreeMap<>();
    private final Set<Long> encoding = new HashSet<>();
    private final Backoff resend;

    Checkpoints(Self self, LogArchive archive) {
        this.self = self;
        this.archive = archive;
        this.resend = new Backoff(self, Repeat.CHECKPOINT);
    }

    /** Call it when the chain stands at a checkpoint. */
    void make(Chain chain) {
        if (archive.holdsCheckpoint(chain.height())) {
            return;
        }
        Snapshot snapshot = chain.ledger().snapshot();
        Digest block = chain.tip();
        encoding.add(chain.height());
        self.host().work(Host.Priority.BACKGROUND, () -> encode(snapshot, block), this::store);
    }

    /** Takes up an old checkpoint that lacks its certificate or a page here. A worker calls {@code chain}, if it is needed. */
    void remake(long height, Supplier<Chain> chain) {
        if (isUnderWay(height)) {
            return;
        }
        archive.paged(height).map(LogArchive.Paged::checkpoint).ifPresentOrElse(this::await, () -> {
            encoding.add(height);
            self.host().work(Host.Priority.BACKGROUND, () -> encode(chain.get()), this::store);
        });
    }

    boolean isUnderWay(long height) {
        return encoding.contains(height) || waiting.containsKey(height);
    }

    void tick() {
        if (!waiting.isEmpty() && resend.isDue(Timer.LOG_RESEND.ns(), Set.copyOf(waiting.keySet()))) {
            waiting.forEach(this::vouch);
        }
    }

    void onVouch(Peer from, LogMessage.Vouch vouch) {
        Ballot ballot = waiting.get(vouch.height());
        if (ballot == null) {
            archive.checkpoint(vouch.height())
                    .ifPresent(known -> self.send(from, new LogMessage.Vouched(vouch.height(), known.certificate())));
        } else if (from.shard() == 0) {
            vouch.vote()
                    .flatMap(vote -> ballot.add(from.validator(), vote))
                    .ifPresent(certificate -> certified(vouch.height(), certificate));
        }
    }

    void onVouched(LogMessage.Vouched vouched) {
        Ballot ballot = waiting.get(vouched.height());
        if (ballot != null && Checks.certifies(self.cluster(), 0, ballot.statement(), vouched.certificate())) {
            certified(vouched.height(), vouched.certificate());
        }
    }

    /** Stores the chain's checkpoint at once and with no certificate, for which {@link Backfill} will ask. */
    static void keep(Chain chain, LogArchive archive) {
        Encoded encoded = encode(chain);
        archive.put(encoded.checkpoint(), encoded.pages());
    }

    private static Encoded encode(Chain chain) {
        return encode(chain.ledger().snapshot(), chain.tip());
    }

    private static Encoded encode(Snapshot snapshot, Digest block) {
        List<byte[]> pages = snapshot.pages();
        return new Encoded(Checkpoint.of(snapshot, block, pages), pages);
    }

    private void store(Encoded encoded) {
        Checkpoint checkpoint = encoded.checkpoint();
        archive.put(checkpoint, encoded.pages());
        encoding.remove(checkpoint.height());
        await(checkpoint);
    }

    private void await(Checkpoint checkpoint) {
        Ballot ballot = new Ballot(self.cluster(), 0, checkpoint.statement());
        if (waiting.size() >= MAX_WAITING) {
            waiting.pollFirstEntry();
        }
        waiting.put(checkpoint.height(), ballot);
        vouch(checkpoint.height(), ballot);
    }

    private void vouch(long height, Ballot ballot) {
        boolean votes = self.shard() == 0 && self.active();
        var vouch = new LogMessage.Vouch(height, votes ? Optional.of(self.vote(ballot.statement())) : Optional.empty());
        if (self.shard() == 0) {
            self.broadcast(vouch);
        } else {
            self.send(new Peer(self.validator(), 0), vouch);
            self.send(self.liveness().anyOther(), vouch);
        }
    }

    private void certified(long height, Certificate certificate) {
        waiting.remove(height);
        archive.put(height, certificate);
    }
}
