package gavel.core.opening;

import gavel.core.host.Self;
import gavel.core.message.OpeningMessage.Release;
import gavel.core.message.OpeningMessage.WantRelease;
import gavel.core.opening.Jobs.Job;
import gavel.core.opening.Jobs.Step;
import gavel.crypto.tdh2.ProvedShares;
import gavel.protocol.ledger.Auction;
import gavel.protocol.ledger.Stage;
import gavel.protocol.opening.Blind;
import gavel.protocol.opening.OpenBlinds;
import gavel.protocol.opening.SealedBlinds;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one act of opening: after the unlock, sends this validator's shares of the blinds and gathers a quorum's. */
final class Releaser {
    private record Task(String name) {}

    private static final Task CHECK = new Task("check the blinds");
    private static final Task RELEASE = new Task("release");
    private static final Task VERIFY = new Task("verify a release");
    private static final Task OPEN = new Task("open the blinds");

    private final Parts parts;
    private final Self self;
    private final Auction auction;
    private final Consumer<OpenBlinds> onOpen;
    /** Each sender's latest. */
    private final Map<Integer, Release> unverified = new TreeMap<>();

    private final Map<Integer, ProvedShares> verified = new TreeMap<>();
    private @Nullable SealedBlinds sealed;
    private @Nullable Release own;
    private long askedNs;

    Releaser(Parts parts, Auction auction, Consumer<OpenBlinds> onOpen) {
        this.parts = parts;
        this.self = parts.self();
        this.auction = auction;
        this.onOpen = onOpen;
    }

    /** The sealed blinds are checked from the cut on, while the last chunks are on their way. */
    void advance() {
        if (!parts.turns().hurried() || isOpen()) {
            return;
        }
        SealedBlinds blinds = sealed;
        if (blinds == null || !blinds.areOf(auction.blinds())) {
            add(self.validator(), CHECK, this::check);
            return;
        }
        if (auction.unlock().isEmpty()) {
            askedNs = parts.nowNs();
            return;
        }
        if (own == null) {
            add(self.validator(), RELEASE, () -> release(blinds));
        }
        if (verified.size() >= self.cluster().quorum()) {
            add(self.validator(), OPEN, () -> open(blinds));
        } else {
            List.copyOf(unverified.keySet()).forEach(sender -> add(sender, VERIFY, () -> verify(blinds, sender)));
        }
    }

    void onRelease(int sender, Release release) {
        if (!isOpen()) {
            unverified.put(sender, release);
            advance();
        }
    }

    /** With a whole quorum's once there is one, so that the asker depends on no other peer. */
    void onWant(int sender) {
        parts.blinds()
                .open()
                .map(open -> new Release(auction.id(), open.releases()))
                .or(() -> Optional.ofNullable(own))
                .ifPresent(release -> self.send(sender, release));
    }

    void tick() {
        if (auction.unlock().isPresent()
                && !isOpen()
                && parts.nowNs() - askedNs >= parts.turns().retryNs()) {
            askedNs = parts.nowNs();
            self.liveness().living().forEach(validator -> self.send(validator, new WantRelease(auction.id())));
        }
    }

    private Optional<Job<?>> check() {
        List<Blind> logged = auction.blinds();
        return Jobs.job(() -> new SealedBlinds(self.cluster().key(), auction.id(), logged), checked -> {
            sealed = checked;
            // After the settlement no release is on its way, so there is nothing to wait for.
            askedNs = parts.nowNs()
                    - (auction.stage() == Stage.SETTLED ? parts.turns().retryNs() : 0);
            advance();
        });
    }

    private Optional<Job<?>> release(SealedBlinds blinds) {
        return parts.gate()
                .release(blinds)
                .flatMap(make -> Jobs.job(make, shares -> {
                    own = new Release(auction.id(), List.of(shares));
                    self.broadcast(own);
                }));
    }

    private Optional<Job<?>> verify(SealedBlinds blinds, int sender) {
        Release release = unverified.remove(sender);
        if (release == null || verified.size() >= self.cluster().quorum()) {
            return Optional.empty();
        }
        List<ProvedShares> fresh = release.releases().stream()
                .filter(shares -> !verified.containsKey(shares.validator()))
                .toList();
        return Jobs.job(() -> fresh.stream().allMatch(shares -> shares.verify(blinds.ciphertexts())), right -> {
            if (right) {
                fresh.forEach(shares -> verified.put(shares.validator(), shares));
            } else {
                parts.peers().caught(sender);
            }
            advance();
        });
    }

    private Optional<Job<?>> open(SealedBlinds blinds) {
        List<ProvedShares> quorum =
                verified.values().stream().limit(self.cluster().quorum()).toList();
        return Jobs.job(() -> blinds.open(quorum), onOpen);
    }

    private void add(int sender, Task task, Jobs.Plan plan) {
        parts.jobs().add(Step.BLINDS, sender, task, plan);
    }

    private boolean isOpen() {
        return parts.blinds().open().isPresent();
    }
}
