package gavel.node.api;

import gavel.core.host.Self;
import gavel.core.message.RollMessage;
import gavel.core.roll.Rolls;
import gavel.crypto.sign.VerifyingKey;
import gavel.node.host.Niceness;
import gavel.node.port.Caller;
import gavel.node.port.FairQueue;
import gavel.protocol.api.Limits;
import gavel.protocol.roll.Asker;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Hush;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Pushes extracts to the connections that watch an account. A watcher has one under way at most, so when the read budget is short
 * the pushes come later and cover more. Each is worked out from the ledger anew, so a watch ends when its key is revoked.
 */
final class Watchers {
    private static final Duration SCAN = Duration.ofMillis(500);

    /** From so long before a close until its settlement, scans are twice as far apart, and each pushes only a few changes. */
    private static final Duration RUSH = Duration.ofMinutes(2);

    private static final int CHANGES_IN_A_RUSH = 25;

    private static final int CHANGES_IN_A_HUSH = 2;

    /** After a hush all programs are due at once. They are served over so many scans, unless they are few. */
    private static final int SCANS_FOR_ALL = 8;

    private static final int FEW = 64;

    /** A key's oldest watch here ends when it has more. */
    private static final int MOST_FOR_A_KEY = 16;

    private record Name(Caller caller, Digest nonce) {}

    /** What a scan found of the ledger, and of one key's entries. */
    private record Seen(long atNs, long height, long entries) {}

    /** The most that one scan pushes of changes, and of regular pushes to pages and to programs. */
    private record Pace(int changes, int pages, int programs, boolean servesTheBusy) {}

    /** Its fields belong to the pushes' thread. */
    private static final class Watcher {
        final Request request;
        final VerifyingKey key;
        final boolean prompt;
        RollQuestion question;
        long serial;
        Seen pushed = new Seen(System.nanoTime(), -1, 0);
        boolean underWay;

        Watcher(Request request, RollQuestion question, boolean prompt) {
            this.request = request;
            this.question = question;
            this.prompt = prompt;
            this.key = question.signed().orElseThrow().key();
        }

        /** A busy account is served before it lacks more than an extract has, or it would have to ask a quorum. */
        boolean isFallingBehind(Seen now) {
            return now.entries() - pushed.entries() >= Limits.OWN_ENTRIES / 4;
        }

        boolean isDue(Seen now) {
            return now.atNs() - pushed.atNs()
                    >= Limits.PUSH.minus(SCAN.multipliedBy(2)).toNanos();
        }

        boolean hasNews(Seen now) {
            return prompt && (now.height() != pushed.height() || now.entries() != pushed.entries());
        }
    }

    private final Backend backend;
    private final Rolls rolls;
    private final FairQueue pushes;
    private final Map<Name, Watcher> watchers = new ConcurrentHashMap<>();
    private final Map<VerifyingKey, List<Watcher>> byKey = new HashMap<>();
    private final AtomicBoolean scanning = new AtomicBoolean();

    Watchers(Backend backend) {
        this.backend = backend;
        this.rolls = backend.validator().rolls();
        this.pushes = backend.readers("api-pushes-", 1, Niceness.READS);
    }

    /** The methods that are not private are for any thread. This one closes the room that the first extract has. */
    void start(Request request, RollQuestion question, boolean prompt, Extract first, Room room) {
        if (first.own().isEmpty()) {
            request.replyHere(first);
            return;
        }

        request.on(pushes, () -> {
            Watcher watcher = new Watcher(request, question, prompt);
            Name name = new Name(request.caller(), question.nonce());
            if (watchers.containsKey(name) || question.mostEntries() > Limits.OWN_ENTRIES) {
                throw new Problem(
                        Problem.Kind.MALFORMED,
                        "a watch needs a nonce of its own, and asks for at most " + Limits.OWN_ENTRIES + " entries");
            }
            add(name, watcher);
            push(watcher, first);
            room.close();
        });
    }

    void stop(Caller caller, Digest nonce) {
        Optional.ofNullable(watchers.get(new Name(caller, nonce))).ifPresent(watcher -> watcher.request.replyEmpty());
    }

    private void add(Name name, Watcher watcher) {
        watchers.put(name, watcher);
        synchronized (byKey) {
            List<Watcher> sharing = byKey.computeIfAbsent(watcher.key, _ -> new ArrayList<>(1));
            sharing.add(watcher);
            if (sharing.size() > MOST_FOR_A_KEY) {
                sharing.removeFirst().request.replyEmpty();
            }
        }
        watcher.request.incoming().charge().whenOver(() -> remove(name, watcher));
        if (!scanning.getAndSet(true)) {
            backend.onCore(this::planScan);
        }
    }

    private void remove(Name name, Watcher watcher) {
        watchers.remove(name);
        synchronized (byKey) {
            byKey.computeIfPresent(
                    watcher.key, (_, sharing) -> sharing.remove(watcher) && sharing.isEmpty() ? null : sharing);
        }
    }

    /** On the core's thread. */
    private void planScan() {
        Self self = backend.validator().self();
        self.host().afterAbout(isRush() ? SCAN.multipliedBy(2) : SCAN, () -> {
            rolls.refresh();
            long height = backend.ledger().height();
            Pace pace = pace();
            Runnable scan = self.liveness().hasQuorum() ? () -> scan(height, pace) : this::endPromptOnes;
            if (!pushes.offer(this, 0, scan)) {
                planScan();
            }
        });
    }

    private boolean isRush() {
        long soonNs = backend.validator().self().host().wallNs() + RUSH.toNanos();
        return backend.ledger().unsettled().stream().anyMatch(it -> it.listing().closeNs() < soonNs);
    }

    private Pace pace() {
        if (isIn(Hush.ALL)) {
            return new Pace(CHANGES_IN_A_HUSH, FEW, 0, false);
        }
        return new Pace(
                isRush() ? CHANGES_IN_A_RUSH : RollMessage.MOST_ASKERS,
                watchers.size(),
                isIn(Hush.PROGRAMS) ? 0 : Math.max(FEW, watchers.size() / SCANS_FOR_ALL),
                true);
    }

    private boolean isIn(Hush hush) {
        long nowNs = backend.validator().self().host().wallNs();
        return backend.ledger().unsettled().stream()
                .anyMatch(it -> hush.covers(it.listing().closeNs(), nowNs));
    }

    /** A page is to show at once that there is no quorum, unless another validator has one. */
    private void endPromptOnes() {
        watchers.values().stream().filter(watcher -> watcher.prompt).forEach(watcher -> {
            watcher.request.incoming().markWithoutQuorum();
            watcher.request.fail(RollRoutes.unsigned());
        });
        backend.onCore(this::planScan);
    }

    private void scan(long height, Pace pace) {
        if (watchers.isEmpty()) {
            scanning.set(false);
            return;
        }

        List<Runnable> asks = new ArrayList<>();
        try {
            addDue(asks, height, pace);
        } finally {
            // A bug in one scan must not end all pushes.
            backend.onCore(() -> {
                asks.forEach(Runnable::run);
                planScan();
            });
        }
    }

    private void addDue(List<Runnable> asks, long height, Pace pace) {
        long nowNs = System.nanoTime();
        int underWay = 0;
        List<Map.Entry<Watcher, Seen>> changed = new ArrayList<>();
        List<Map.Entry<Watcher, Seen>> pages = new ArrayList<>();
        List<Map.Entry<Watcher, Seen>> programs = new ArrayList<>();
        for (Watcher watcher : watchers.values()) {
            if (watcher.underWay) {
                underWay++;
                continue;
            }
            Seen seen = new Seen(nowNs, height, rolls.entriesOf(watcher.key));
            if (pace.servesTheBusy() && watcher.isFallingBehind(seen)) {
                asks.add(ask(watcher, seen));
            } else if (watcher.isDue(seen)) {
                (watcher.prompt ? pages : programs).add(Map.entry(watcher, seen));
            } else if (watcher.hasNews(seen)) {
                changed.add(Map.entry(watcher, seen));
            }
        }
        asks.addAll(askOldest(changed, pace.changes()));
        // Those that are under way count too, or pushes that fail would pile up in ever larger calls.
        asks.addAll(askOldest(pages, Math.max(0, pace.pages() - underWay)));
        asks.addAll(askOldest(programs, pace.programs()));
    }

    private List<Runnable> askOldest(List<Map.Entry<Watcher, Seen>> waiting, int most) {
        return waiting.stream()
                .sorted(Comparator.comparingLong(
                        it -> it.getKey().pushed.atNs() - it.getValue().atNs()))
                .limit(most)
                .map(it -> ask(it.getKey(), it.getValue()))
                .toList();
    }

    /** Returns what the core's thread must do. */
    private Runnable ask(Watcher watcher, Seen seen) {
        watcher.underWay = true;
        Asker asker = watcher.question.asker(++watcher.serial);
        return () -> rolls.ask(Rolls.Kind.PUSH, asker, proof -> onProof(watcher, proof, seen));
    }

    /** On the core's thread. Without a proof, the next scan tries again. */
    private void onProof(Watcher watcher, Optional<Rolls.Proof> proof, Seen seen) {
        watcher.request.on(pushes, () -> {
            watcher.underWay = false;
            if (proof.isPresent()) {
                watcher.pushed = seen;
                try (Room room = watcher.request.room()) {
                    push(watcher, proof.get().extract(watcher.question, watcher.serial, room));
                }
            }
        });
    }

    private static void push(Watcher watcher, Extract extract) {
        watcher.question = watcher.question.after(extract);
        if (extract.own().isPresent()) {
            watcher.request.replyInPart(extract);
        } else {
            watcher.request.replyHere(extract);
        }
    }
}
