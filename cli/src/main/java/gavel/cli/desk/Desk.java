package gavel.cli.desk;

import gavel.cli.Shifts;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Award;
import gavel.client.trader.Bids;
import gavel.client.trader.Means;
import gavel.client.trader.Progress;
import gavel.client.trader.Statement;
import gavel.client.trader.Trader;
import gavel.node.web.Board;
import gavel.protocol.Listing;
import gavel.protocol.Money;
import gavel.protocol.api.AccountInfo;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Balance;
import gavel.protocol.roll.Extract;
import gavel.protocol.roll.Hush;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What the page, or a trader's own program, can ask for. Every rule is the {@link Trader}'s, as on the command line. Its methods block. */
final class Desk {
    /** @param free less any exposure, and empty if that is not known */
    record Funds(Optional<Money> free, Money held, Money charged) {}

    /**
     * The account and the auctions, oldest first, with those from before a handover.
     *
     * @param clockNs the validators' time, if they have been heard since the desk started
     * @param refusal why the cluster shows no funds to this key, such as that it is revoked or the account suspended
     */
    record Overview(
            String account,
            String board,
            List<AuctionInfo> auctions,
            Optional<String> clockNs,
            Optional<Funds> funds,
            Optional<String> refusal) {}

    private final Client client;
    private final Trader trader;
    private final PastClusters past;
    private final Shifts<Desk> shifts;
    private final PageWatch watch;
    private volatile Optional<Long> clockAheadNs = Optional.empty();

    Desk(Client client, Trader trader, PastClusters past, Shifts<Desk> shifts) {
        this.past = past;
        this.shifts = shifts;
        this.client = client;
        this.trader = trader;
        this.watch = new PageWatch(trader);
        // So that a bid in the last seconds waits for no handshake.
        var _ = client.connect(client.cluster().shardOf(trader.name()));
        trader.warmUp();
    }

    Overview overview() {
        return trader.refresh().flatMap(this::overview).orElseGet(this::agreedOverview);
    }

    private Overview agreedOverview() {
        // The folder learns the auctions even without a quorum, so that the stored overview has them.
        Doubt doubt = new Doubt();
        CompletableFuture<List<AuctionInfo>> listed =
                CompletableFuture.supplyAsync(() -> trader.auctions(doubt), Thread::startVirtualThread);
        CompletableFuture<Optional<Digest>> successor =
                client.reader().despite(doubt).successor();
        clockAheadNs = Optional.of(Futures.await(client.reader().clockNs()) - Times.nowNs());
        if (Futures.await(successor).isPresent()) {
            return shifts.after(this).overview();
        }
        List<AuctionInfo> auctions = Futures.join(listed);
        doubt.throwIfRaised();
        past.hear();
        try {
            AccountInfo account = trader.account();
            return overview(auctions, account, Means.read(trader, account, auctions));
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            return overview(auctions, Optional.empty(), Optional.ofNullable(e.getMessage()));
        }
    }

    /** As the last push has it, which may be some seconds old. If pushes are late it fails, since more questions would not help. */
    Overview pushedOverview() {
        if (watch.isLate()) {
            throw late();
        }
        return watch.latest().flatMap(this::overview).orElseGet(this::overview);
    }

    /**
     * The folder's, while pushes keep it current. Otherwise it reads, but not around the close, where a crowd of pages would keep
     * a slow cluster so.
     */
    Statement pushedStatement(Digest auction, Bids bids, Progress progress) {
        AuctionInfo info = locate(auction).auction();
        boolean isClosing = Hush.PROGRAMS.covers(info.closeNs(), client.clock().guessNs());
        if (isClosing && !info.hasEnded() && watch.isLate()) {
            throw late();
        }
        return watch.latest()
                .flatMap(push -> push.holding(auction))
                .filter(_ -> !info.hasEnded())
                .map(_ -> bids.storedStatement())
                .filter(kept -> isClosing || kept.caveats().doubt().isEmpty())
                .orElseGet(() -> bids.statement(progress));
    }

    private static ClusterException late() {
        return new ClusterException(false, "no validator has lately shown a quorum's signatures");
    }

    private Optional<Overview> overview(Extract extract) {
        clockAheadNs = Optional.of(client.clock().guessNs() - Times.nowNs());
        past.hear();
        return trader.account(extract)
                .filter(_ -> extract.schedule().successor().isEmpty())
                .map(account -> overview(
                        trader.knownAuctions(), account, Means.stored(trader, account, trader.knownAuctions())));
    }

    private Overview overview(List<AuctionInfo> auctions, AccountInfo account, Means means) {
        Balance balance = account.balance();
        Funds funds = new Funds(means.free().filter(_ -> means.doubt().isEmpty()), balance.held(), balance.charged());
        return overview(auctions, Optional.of(funds), Optional.empty());
    }

    /** As last heard, and without the funds. It needs no validator. */
    Overview storedOverview() {
        return overview(trader.knownAuctions(), Optional.empty(), Optional.empty());
    }

    AccountFolder folder() {
        return trader.folder();
    }

    Listing listing(Digest auction) {
        return bids(auction).listing();
    }

    /** The most time that is left for bidding, if the validators have been heard since the desk started. */
    Optional<Duration> left(Digest auction) {
        Located found = locate(auction);
        return found.client().clock().passedNs().stream()
                .mapToObj(passedNs -> Duration.ofNanos(found.auction().closeNs() - passedNs))
                .findFirst();
    }

    /** While a page asks, what other machines send shows in the stored statement. */
    Pulse pulse(Digest id) {
        return watch.pulse(locate(id).auction().name());
    }

    /** Throws if the auction does not end soon, and the page then asks again. */
    AuctionInfo end(Digest auction) {
        return watch.end(auction).orElseGet(() -> agreedEnd(auction));
    }

    private AuctionInfo agreedEnd(Digest auction) {
        return Futures.await(locate(auction).client().reader().end(auction));
    }

    List<Award> awards(Digest auction) {
        Located found = locate(auction);
        // The folder may not have heard of a curtailment, nor even of the end.
        boolean mayBeCut = listing(auction).hasDivisibleLots();
        return found.trader().awards(mayBeCut ? agreedEnd(auction) : found.auction());
    }

    private Overview overview(List<AuctionInfo> auctions, Optional<Funds> funds, Optional<String> refusal) {
        Optional<String> clockNs = clockAheadNs.map(aheadNs -> Long.toString(Times.nowNs() + aheadNs));
        return new Overview(
                trader.name(),
                Board.address(client.cluster(), 1),
                Stream.concat(past.known().stream(), auctions.stream()).toList(),
                clockNs,
                funds,
                refusal);
    }

    Bids bids(Digest auction) {
        Located found = locate(auction);
        return found.trader().bids(found.auction());
    }

    private Located locate(Digest id) {
        Doubt doubt = new Doubt();
        return Located.among(trader.knownAuctions(), id, client, trader)
                .or(() -> past.known(id))
                .or(() -> Located.among(trader.auctions(doubt), id, client, trader))
                .or(() -> {
                    doubt.throwIfRaised();
                    return Futures.await(client.reader().successor())
                            .map(_ -> shifts.after(this).locate(id));
                })
                .or(() -> past.find(id))
                .orElseThrow(() -> new IllegalArgumentException("no auction has the id " + id));
    }
}
