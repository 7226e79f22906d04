package gavel.client.read;

import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.clock.Moment;
import gavel.client.net.Call;
import gavel.client.net.Link;
import gavel.client.net.Links;
import gavel.client.net.Loop;
import gavel.client.net.Reply;
import gavel.client.policy.ReadPace.Why;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Urls;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Hush;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Has one validator push an account's extracts, and moves on to another when they stop, are false or grow old. Thread-safe.
 *
 * <p>The first extract from each validator follows the question, and so gives the time. The stopwatch carries that on, and shows how
 * old each later one is. So a liar can delay a view, and cannot hide that it does.
 *
 * <p>Few pushes come around a close, and a validator's death sends all its watchers elsewhere at once. So no watch begins anew then. A
 * page waits for the result with one long poll, and goes on with whoever brings it.
 */
public final class Watch implements AutoCloseable {
    /** A program leaves a validator once its pushes are so much older than they should be. Under load they give way to bids. */
    private static final Duration SLACK = Duration.ofSeconds(30);

    /** A push that took longer would misdate an instruction. */
    private static final Duration PROMPT = Duration.ofSeconds(1);

    /** A view that is so much older than it should be is not called current, and except around a close a page then leaves its validator. */
    private static final Duration LATE = Duration.ofSeconds(5);

    private static final Duration LOOK = Duration.ofSeconds(5);

    /** A program that lost its validator at a close asks anew from so long after it, within the time between two pushes. */
    private static final Duration AFTER_A_CLOSE = Duration.ofSeconds(4);

    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(32);
    private static final Duration LONGEST_PROMPT_PAUSE = Duration.ofSeconds(8);

    /** Pushes that wait to be checked. A validator sends two a second at most. */
    private static final int MOST_WAITING = 16;

    /** The folder that is kept current. Its methods run on threads of their own, one at a time, and may block. */
    public interface Keeper {
        RollReader.Holder holder();

        /** Takes an extract, whose entries follow the cursors of the question. */
        Kept keep(Extract extract, RollQuestion question);
    }

    /** How much of an extract a keeper has taken. */
    public enum Kept {
        ALL,
        /** It lacks entries of an auction that is closing, and will not ask for them at the worst time. */
        PART,
        /** The watch must begin anew. */
        TOO_LITTLE
    }

    /** @param at when the validators' time was its {@link Extract#throughNs} */
    private record Pushed(int validator, Extract extract, Moment at) {}

    private final Client client;
    private final Loop loop;
    private final boolean prompt;
    private final Keeper keeper;

    // These belong to the loop.
    private int shard;
    private Links links;
    private final Set<Integer> left = new HashSet<>();
    private @Nullable Feed feed;
    private Duration pause = Duration.ZERO;

    /** A page's wait for each result, which gives the validator that had it. */
    private final Map<Digest, CompletableFuture<Integer>> results = new HashMap<>();

    /** Those of the last push, from whichever validator. */
    private volatile List<AuctionInfo> unended = List.of();

    private volatile Optional<Pushed> verified = Optional.empty();
    private volatile Optional<Pushed> kept = Optional.empty();
    private volatile OptionalLong wholeNs = OptionalLong.empty();
    private volatile boolean closed;

    /** If it is prompt, a change comes as soon as the validator has time, and not only with the next regular push. */
    public Watch(Client client, int shard, boolean prompt, Keeper keeper) {
        this.client = client;
        this.shard = shard;
        this.links = client.links(shard);
        this.loop = links.loop();
        this.prompt = prompt;
        this.keeper = keeper;
    }

    public Watch start() {
        start(Optional.empty());
        return this;
    }

    private void start(Optional<Integer> at) {
        var _ = CompletableFuture.supplyAsync(keeper::holder, Thread::startVirtualThread)
                .whenCompleteAsync((holder, _) -> begin(holder, at), loop);
    }

    /** The last extract, if the keeper has taken it whole and the next is not overdue. */
    public Optional<Extract> current() {
        return latest().filter(push -> push.throughNs() <= wholeNs.orElse(Long.MIN_VALUE));
    }

    /** The validators' time up to which the keeper has every entry with a receipt and every confirmed order, once it has any. */
    public OptionalLong wholeNs() {
        return wholeNs;
    }

    /** Like {@link #current}, but the keeper may have left out the entries of an auction that is closing. */
    public Optional<Extract> latest() {
        return kept.filter(this::isRecent).map(Pushed::extract);
    }

    /** The validator that has lately shown that a quorum works, if one has. */
    public Optional<Integer> witness() {
        return verified.filter(this::isRecent).map(Pushed::validator);
    }

    private boolean isRecent(Pushed push) {
        Moment now = Moment.now();
        return push.at().runsTo(now) && push.at().until(now).compareTo(Limits.PUSH.plus(LATE)) < 0;
    }

    public boolean isClosed() {
        return closed;
    }

    @Override
    public void close() {
        closed = true;
        loop.execute(() -> {
            Optional.ofNullable(feed).ifPresent(Feed::leave);
            results.values().forEach(wait -> wait.cancel(false));
        });
    }

    private void begin(RollReader.@Nullable Holder holder, Optional<Integer> at) {
        if (holder != null && client.cluster().shardOf(holder.account()) != shard) {
            shard = client.cluster().shardOf(holder.account());
            links = client.links(shard);
            left.clear();
        }
        if (closed || links.isClosed()) {
            return;
        } else if (holder == null || (at.isEmpty() && links.routes().isSlow())) {
            beginLater(this::beginUnlessClosing);
            return;
        }
        // A client that has left so many may have left only honest ones in a bad moment.
        if (left.size() > client.cluster().size() - client.cluster().quorum()) {
            left.clear();
            if (shard != 0) {
                // Its shard may have been taken away.
                var _ = client.placements().lookAgain();
            }
        }
        int validator = at.or(() -> links.preference().stream()
                        .filter(it -> !left.contains(it))
                        .findFirst())
                .orElseThrow();
        feed = new Feed(validator, holder);
        feed.open();
    }

    /** Every watcher of a validator may have lost it at once. */
    private void beginLater(Runnable begin) {
        pause = Duration.ofNanos(Math.clamp(
                2 * pause.toNanos(), PROMPT.toNanos(), (prompt ? LONGEST_PROMPT_PAUSE : LONGEST_PAUSE).toNanos()));
        var _ = loop.after(links.random().nextLong(pause.toNanos()), () -> {
            var _ = links.reads().further(Why.UNWATCHED, 0, begin);
        });
    }

    private void beginUnlessClosing() {
        Optional<AuctionInfo> closing = closing(prompt ? Hush.ALL : Hush.PROGRAMS);
        long leftNs = closing.map(it -> it.closeNs() + AFTER_A_CLOSE.toNanos() - links.wallNs())
                .orElse(0L);
        if (prompt && closing.isPresent() && feed != null && !closed) {
            var _ = result(closing.get(), feed)
                    .whenCompleteAsync((bearer, _) -> beginLater(() -> start(Optional.ofNullable(bearer))), loop);
        } else if (!prompt && leftNs > 0) {
            var _ = loop.after(leftNs + links.random().nextLong(Limits.PUSH.toNanos()), () -> start(Optional.empty()));
        } else {
            start(Optional.empty());
        }
    }

    private boolean isUnended(Digest auction) {
        return unended.stream().anyMatch(it -> it.id().equals(auction));
    }

    /** An auction in its hush, unless this watch has heard of its result. */
    private Optional<AuctionInfo> closing(Hush hush) {
        return unended.stream()
                .filter(it -> hush.covers(it.closeNs(), links.wallNs()))
                .filter(it ->
                        !results.containsKey(it.id()) || !results.get(it.id()).isDone())
                .min(Comparator.comparingLong(AuctionInfo::closeNs));
    }

    /** It asks the last feed's validator first, and leaves the feed unless that one brings the result. */
    private CompletableFuture<Integer> result(AuctionInfo auction, Feed last) {
        return results.computeIfAbsent(auction.id(), _ -> {
            long leftNs = auction.closeNs() - links.wallNs();
            CompletableFuture<Boolean> close = new CompletableFuture<>();
            var _ = loop.after(leftNs, () -> close.complete(true));
            CompletableFuture<Integer> bearer = Futures.then(
                            close, _ -> ResultWaits.bearer(client, auction, last.holder, last.shard, last.validator))
                    .orTimeout(leftNs + Hush.LONGEST_AFTER.toNanos(), TimeUnit.NANOSECONDS);
            var _ = bearer.whenCompleteAsync(
                    (validator, _) -> {
                        if (feed != null && isUnended(auction.id()) && !Objects.equals(validator, feed.validator)) {
                            feed.leave(() -> start(Optional.ofNullable(validator)));
                        }
                    },
                    loop);
            return bearer;
        });
    }

    /** One validator's extracts for one question. */
    private final class Feed {
        private final int validator;
        private final int shard = Watch.this.shard;
        private final Moment asked = Moment.now();
        private final RollQuestion question;
        private final RollReader.Holder holder;
        private final Link link;
        private final AtomicInteger waiting = new AtomicInteger();
        private CompletableFuture<?> checked = CompletableFuture.completedFuture(true);
        private volatile boolean over;
        private volatile boolean hasPushed;

        /** When it last found that no push was to be expected. It belongs to the loop. */
        private long hushedNs = asked.stopwatchNs();

        // These belong to the checks, which run one after another.
        private RollQuestion moved;

        /** By how much the validators' time is ahead of the stopwatch. The first extract may have been held back, so that counts from the question. */
        private OptionalLong aheadNs = OptionalLong.empty();

        /** The stopwatch's time up to which the view is whole. */
        private volatile long throughNs = asked.stopwatchNs();

        Feed(int validator, RollReader.Holder holder) {
            this.validator = validator;
            this.question = client.rolls().question(validator, Optional.of(holder));
            this.holder = holder;
            this.moved = question;
            this.link = links.to(validator);
        }

        void open() {
            String path = Urls.withEdition(Urls.WATCH + (prompt ? "?prompt=1" : ""));
            link.submit(Call.post(path, Wire.encode(question)), _ -> {}, this::onReply, _ -> {
                // Most watchers are programs, which lose nothing by coming back over the time between two pushes.
                pause = prompt || !hasPushed || over ? pause : Limits.PUSH.dividedBy(2);
                leave();
            });
            look();
        }

        private void look() {
            Moment now = Moment.now();
            boolean isHushed = unended.stream().anyMatch(it -> Hush.PROGRAMS.covers(it.closeNs(), links.wallNs()));
            if (!prompt && isHushed) {
                hushedNs = now.stopwatchNs();
            }
            long allowedNs = Limits.PUSH
                    .plus(prompt ? (isHushed ? SLACK.dividedBy(2) : LATE) : SLACK)
                    .toNanos();
            boolean isOld =
                    now.stopwatchNs() - throughNs > allowedNs && now.stopwatchNs() - hushedNs > Limits.PUSH.toNanos();
            if ((isOld && !links.routes().isSlow()) || !asked.runsTo(now)) {
                leave();
            } else if (!over && !links.isClosed()) {
                results.forEach((id, wait) -> {
                    if (!isUnended(id)) {
                        wait.cancel(false);
                    }
                });
                results.keySet().removeIf(id -> !isUnended(id));
                if (prompt) {
                    var _ = closing(Hush.ALL).map(auction -> result(auction, this));
                }
                var _ = loop.after(LOOK.toNanos(), this::look);
            }
        }

        private void onReply(Reply reply) {
            Moment came = Moment.now();
            if (over || waiting.incrementAndGet() > MOST_WAITING) {
                leave();
                return;
            }
            checked = checked.thenRunAsync(() -> check(reply, came), Thread::startVirtualThread);
            var _ = checked.whenCompleteAsync(
                    (_, failure) -> {
                        if (reply.withoutQuorum() && !reply.ok()) {
                            // A page is to show an outage at once, which takes a second validator's word.
                            leave(() -> start(Optional.empty()));
                        } else if (failure != null || !reply.isPart()) {
                            leave();
                        } else if (asked.until(came).compareTo(LATE) > 0) {
                            pause = Duration.ZERO;
                        }
                    },
                    loop);
        }

        private void check(Reply reply, Moment came) {
            waiting.decrementAndGet();
            Extract extract = client.rolls().verify(shard, moved, reply).join();
            if (client.rolls().placementIn(Optional.of(extract)).join().shardOf(holder.account()) != shard) {
                throw new CancellationException("the account has moved");
            }
            long passedNs = extract.certificate().stampNs(client.cluster());
            long sentNs = passedNs - came.stopwatchNs();
            if (aheadNs.isEmpty()) {
                aheadNs = OptionalLong.of(passedNs - asked.stopwatchNs());
                client.rolls().takeTime(extract, asked, came.stopwatchNs());
                extract.own().ifPresent(_ -> client.rolls().identify(shard, validator, holder));
            } else if (aheadNs.getAsLong() - sentNs < PROMPT.toNanos() && asked.runsTo(came)) {
                client.clock().carried().hear(passedNs, came.minus(PROMPT));
            }
            aheadNs = OptionalLong.of(Math.max(sentNs, aheadNs.getAsLong()));
            long ownNs = Math.clamp(extract.throughNs(), 0, passedNs) - aheadNs.getAsLong();
            // An old push verifies again. Liars among the signers can date a new one back only a little.
            Reader.verified(extract, !hasPushed || throughNs - ownNs < LATE.toNanos());
            throughNs = Math.max(throughNs, ownNs);

            verified = Optional.of(
                    new Pushed(validator, extract, came.minus(Duration.ofNanos(came.stopwatchNs() - ownNs))));
            Optional<Pushed> pushed = verified;
            hasPushed = true;
            unended = extract.schedule().auctions().stream()
                    .filter(it -> !it.hasEnded())
                    .toList();
            Kept taken = closed ? Kept.PART : keeper.keep(extract, moved);
            if (taken == Kept.TOO_LITTLE) {
                kept = Optional.empty();
                throw new CancellationException();
            }
            moved = moved.after(extract);
            if (taken == Kept.ALL) {
                wholeNs = OptionalLong.of(Math.max(wholeNs.orElse(0), extract.throughNs()));
            }
            kept = pushed;
        }

        void leave() {
            leave(Watch.this::beginUnlessClosing);
        }

        void leave(Runnable begin) {
            if (!over) {
                over = true;
                left.add(validator);
                // One validator may have had trouble of its own.
                if (!hasPushed) {
                    verified = Optional.empty();
                    kept = Optional.empty();
                }
                link.submit(Call.post(Urls.UNWATCH, question.nonce().bytes()), _ -> {}, _ -> {}, _ -> {});
                if (!closed) {
                    beginLater(begin);
                }
            }
        }
    }
}
