package gavel.client.read;

import gavel.client.Client;
import gavel.client.Credential;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.ask.Inquiry;
import gavel.client.net.Call;
import gavel.client.net.Reply;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.api.Limits;
import gavel.protocol.api.Replies;
import gavel.protocol.api.Urls;
import gavel.protocol.tally.CertifiedResult;
import gavel.protocol.tally.ProvedLot;
import gavel.protocol.tally.ProvedLots;
import gavel.protocol.tally.ProvedWins;
import gavel.protocol.tally.Win;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The reads of {@link Reader} that wait for an auction's result. Each takes one validator, whose answer proves itself. */
public final class ResultWaits {
    private static final String WAIT = "?waitMs=" + Inquiry.POLL.toMillis();
    private static final int RETRY_MS = 100;
    private static final Duration TURNS_PER_LOT = Duration.ofMillis(1);
    private static final Duration LAST_TURN = Duration.ofSeconds(2);

    private final Client client;
    private final Cluster cluster;
    private final Listings listings;
    private final Credential credential;
    private final Optional<Doubt> doubt;

    public ResultWaits(Client client, Listings listings, Credential credential, Optional<Doubt> doubt) {
        this.client = client;
        this.cluster = client.cluster();
        this.listings = listings;
        this.credential = credential;
        this.doubt = doubt;
    }

    public CompletableFuture<CertifiedResult> result(Digest auction) {
        CompletableFuture<CertifiedResult> result = inquire(
                        0, Call.get(Urls.result(auction) + WAIT), reply -> result(auction, reply))
                .awaitingResult(auction, closeNs(auction))
                .proven();
        ResultPractice.whileAwaiting(result, cluster);
        return result;
    }

    public CompletableFuture<Optional<List<Win>>> wins(AuctionInfo auction, String account) {
        return client.placements().inShardOf(account, auction, shard -> wins(auction, account, shard));
    }

    private CompletableFuture<Optional<List<Win>>> wins(AuctionInfo auction, String account, int shard) {
        return credential.show(
                client,
                Call.get(Urls.wins(auction.id(), account) + WAIT),
                call -> inquire(
                                shard,
                                call,
                                reply -> reply.as(Replies.Wins.class)
                                        .proved()
                                        .map(proved -> Reader.verified(
                                                        proved, isProved(proved, auction.id(), account, shard))
                                                .wins()))
                        .awaitingResult(auction.id(), auction.closeNs())
                        .after(turnAfterTheClose(client, auction))
                        .proven());
    }

    /** The validator that first says that there is a result. That is only its word. A page needs the settlement too, so it can ask late. */
    static CompletableFuture<Integer> bearer(
            Client client, AuctionInfo auction, RollReader.Holder holder, int shard, int first) {
        return client.withPass(
                Call.get(Urls.wins(auction.id(), holder.account()) + WAIT),
                holder.key(),
                call -> new Inquiry<>(client, shard, call, (validator, reply) -> Reader.verified(validator, reply.ok()))
                        .beginningWith(first)
                        .awaitingResult(auction.id(), auction.closeNs())
                        .after(turnAfterTheClose(client, auction).multipliedBy(2))
                        .proven());
    }

    /**
     * Every trader asks at the close, while the last receipts and the cut are on their way. An auction with many lots has many
     * traders and no result so soon, so there each waits a random while.
     */
    private static Duration turnAfterTheClose(Client client, AuctionInfo auction) {
        long lastNs = Math.min(auction.lots() * TURNS_PER_LOT.toNanos(), LAST_TURN.toNanos());
        long leftNs = auction.closeNs() - client.clock().guessNs();
        return Duration.ofNanos(
                auction.hasEnded() || leftNs > lastNs
                        ? 0
                        : leftNs + ThreadLocalRandom.current().nextLong(lastNs / 5, lastNs + 1));
    }

    private boolean isProved(ProvedWins proved, Digest auction, String account, int shard) {
        return proved.statementFor(auction, account)
                .filter(statement -> client.certificates()
                        .verify(shard, statement, proved.certificate())
                        .join())
                .isPresent();
    }

    public CompletableFuture<CertifiedResult> resultFrom(int validator, Digest auction) {
        CompletableFuture<CertifiedResult> result = new CompletableFuture<>();
        pollResult(validator, auction, result);
        ResultPractice.whileAwaiting(result, cluster);
        return result;
    }

    public CompletableFuture<ProvedLot> lot(Digest auction, int lot) {
        return inquire(0, Call.get(Urls.lot(auction, lot) + WAIT), reply -> {
                    ProvedLot proved = reply.as(ProvedLot.class);
                    return Reader.verified(proved, proved.lot() == lot && proved.verify(cluster, auction));
                })
                .awaitingResult(auction, closeNs(auction))
                .proven();
    }

    public CompletableFuture<List<ProvedLot>> lots(Digest auction, List<Integer> lots) {
        List<CompletableFuture<List<ProvedLot>>> runs = lots.stream()
                .gather(Gatherers.windowFixed(Limits.LOTS))
                .map(run -> inquire(
                                0, Call.get(Urls.lots(auction, run) + "&waitMs=" + Inquiry.POLL.toMillis()), reply -> {
                                    ProvedLots proved = reply.as(ProvedLots.class);
                                    boolean asked = proved.each().stream()
                                            .map(ProvedLot::lot)
                                            .toList()
                                            .equals(run);
                                    return Reader.verified(proved, asked && proved.verify(cluster, auction))
                                            .each();
                                })
                        .awaitingResult(auction, closeNs(auction))
                        .proven())
                .toList();
        return Futures.map(
                Futures.all(runs), all -> all.stream().flatMap(List::stream).toList());
    }

    private void pollResult(int validator, Digest auction, CompletableFuture<CertifiedResult> result) {
        if (!result.isDone()) {
            // The pause runs beside the poll, so a poll that took its time is renewed at once.
            CompletableFuture<Boolean> pause =
                    new CompletableFuture<Boolean>().completeOnTimeout(true, RETRY_MS, TimeUnit.MILLISECONDS);
            CompletableFuture<Void> poll = client.call(validator, 0, Call.get(Urls.result(auction) + WAIT))
                    .thenAcceptAsync(reply -> result.complete(result(auction, reply)));
            // A poll that is never answered is renewed too. Its connection may stay open for other requests' sake.
            var _ = CompletableFuture.allOf(poll, pause)
                    .orTimeout(Inquiry.POLL.plus(Inquiry.PATIENCE).toMillis(), TimeUnit.MILLISECONDS)
                    .whenCompleteAsync((_, _) -> pollResult(validator, auction, result));
        }
    }

    private CertifiedResult result(Digest auction, Reply reply) {
        CertifiedResult result = reply.as(CertifiedResult.class);
        return Reader.verified(result, result.auction().equals(auction) && result.verify(cluster));
    }

    /** An auction that this reader has not seen open is taken to have just closed. */
    private long closeNs(Digest auction) {
        return Stream.concat(listings.open().stream(), client.rolls().lastSeen().stream())
                .filter(info -> info.id().equals(auction))
                .mapToLong(AuctionInfo::closeNs)
                .findAny()
                .orElseGet(client.clock()::guessNs);
    }

    private <T> Inquiry<T> inquire(int shard, Call call, Function<Reply, T> read) {
        return new Inquiry<>(client, shard, call, read).despite(doubt);
    }
}
