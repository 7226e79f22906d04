package gavel.core.opening;

import gavel.core.host.Backoff;
import gavel.core.host.Repeat;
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

    private record Verdict(Optional<OpenBlinds> open, boolean isProved) {}

    private static final Task CHECK = new Task("check the blinds");
    private static final Task RELEASE = new Task("release");
    private static final Task VERIFY = new Task("verify a release");
    private static final Task TRY = new Task("open the blinds with releases that are not verified");
    private static final Task OPEN = new Task("open the blinds");

    private final Parts parts;
    private final Self self;
    private final Auction auction;
    private final Consumer<OpenBlinds> onOpen;
    /** Each sender's latest. */
    private final Map<Integer, Release> unverified = new TreeMap<>();

    private final Map<Integer, ProvedShares> verified = new TreeMap<>();
    private final Backoff asking;
    private @Nullable SealedBlinds sealed;
    private @Nullable Release own;
    private boolean verifying;

    Releaser(Parts parts, Auction auction, Consumer<OpenBlinds> onOpen) {
        this.parts = parts;
        this.self = parts.self();
        this.auction = auction;
        this.onOpen = onOpen;
        this.asking = new Backoff(self, Repeat.ASK_RELEASES);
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
            asking.restart();
            return;
        }
        if (own == null) {
            add(self.validator(), RELEASE, () -> release(blinds));
        }
        if (verified.size() >= self.cluster().quorum()) {
            add(self.validator(), OPEN, () -> open(blinds));
        } else if (!verifying
                && unverified.values().stream().allMatch(it -> it.releases().size() == 1)) {
            if (unverified.size() >= self.cluster().quorum()) {
                add(self.validator(), TRY, () -> tryUnverified(blinds));
            }
        } else if (!parts.jobs().isRunning(Step.BLINDS, self.validator(), TRY)) {
            verifying = true;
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
                && asking.isDue(parts.turns().retryNs())) {
            self.liveness().living().forEach(validator -> self.send(validator, new WantRelease(auction.id())));
        }
    }

    private Optional<Job<?>> check() {
        List<Blind> logged = auction.blinds();
        return Jobs.job(() -> new SealedBlinds(self.cluster().key(), auction.id(), logged), checked -> {
            sealed = checked;
            // After the settlement no release is on its way, so there is nothing to wait for.
            if (auction.stage() != Stage.SETTLED) {
                asking.restart();
            }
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

    /** Unless someone lies, the first quorum's releases open every blind, and that is a tenth of the work of verifying them. */
    private Optional<Job<?>> tryUnverified(SealedBlinds blinds) {
        List<ProvedShares> quorum = unverified.values().stream()
                .flatMap(release -> release.releases().stream())
                .limit(self.cluster().quorum())
                .toList();
        return Jobs.job(() -> blinds.openUnverified(quorum), open -> {
            verifying = true;
            open.ifPresentOrElse(this::onOpened, this::advance);
        });
    }

    /** A whole quorum's may have come from a peer that did not need to verify them. */
    private Optional<Job<?>> verify(SealedBlinds blinds, int sender) {
        Release release = unverified.remove(sender);
        if (release == null || verified.size() >= self.cluster().quorum()) {
            return Optional.empty();
        }
        List<ProvedShares> fresh = release.releases().stream()
                .filter(shares -> !verified.containsKey(shares.validator()))
                .toList();
        return Jobs.job(
                () -> {
                    Optional<OpenBlinds> open = blinds.openUnverified(release.releases());
                    return new Verdict(
                            open,
                            open.isEmpty() && fresh.stream().allMatch(shares -> shares.verify(blinds.ciphertexts())));
                },
                verdict -> {
                    if (verdict.open().isPresent()) {
                        onOpened(verdict.open().get());
                    } else if (verdict.isProved()) {
                        fresh.forEach(shares -> verified.put(shares.validator(), shares));
                    } else {
                        parts.peers().caught(sender);
                    }
                    advance();
                });
    }

    private void onOpened(OpenBlinds open) {
        if (!isOpen()) {
            onOpen.accept(open);
        }
    }

    private Optional<Job<?>> open(SealedBlinds blinds) {
        List<ProvedShares> quorum =
                verified.values().stream().limit(self.cluster().quorum()).toList();
        return Jobs.job(() -> blinds.open(quorum), this::onOpened);
    }

    private void add(int sender, Task task, Jobs.Plan plan) {
        parts.jobs().add(Step.BLINDS, sender, task, plan);
    }

    private boolean isOpen() {
        return parts.blinds().open().isPresent();
    }
}
