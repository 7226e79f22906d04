package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.UrgentOrder;
import gavel.core.host.Timer;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Outcome;
import gavel.sheet.Texts;
import gavel.wire.Digest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A command whose order races a close, and which validators therefore hold while they lack a quorum. */
abstract class UrgentAction extends ExchangeAction {
    /** With too few validators answering for a quorum, it is how long the log still gets. */
    private static final int WITHOUT_QUORUM_S = 3;

    /** The log has shown that what the command read without a quorum may have led it to the wrong listing. */
    private static final class Misled extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private boolean hasQuorum;

    abstract Exit give(Client client);

    @Override
    protected final Exit run(Client client) {
        hasQuorum = false;
        try {
            return give(client);
        } catch (Misled _) {
            return give(client);
        }
    }

    /**
     * For finding the listing that the order is about, which cannot wait for a quorum. An order for one that is out of date does
     * no harm, since that has ended, and {@link #decided} then has the command start again.
     */
    Reader reader(Client client) {
        return hasQuorum ? client.reader() : client.reader().despite(doubt());
    }

    /** A command's words name one listing for ever, so that no repeat can hit the auction that took its place. */
    final Digest onlyListing(Client client, String auction) {
        if (auction.matches("[0-9a-f]{64}")) {
            return Digest.fromHex(auction);
        }
        List<AuctionInfo> named;
        try {
            named = Futures.await(reader(client).auctions()).stream()
                    .filter(one -> one.name().equals(auction))
                    .toList();
        } catch (ClusterException e) {
            throw new ClusterException(
                    false,
                    e.getMessage() + ". To change its lots all the same, give the auction's id in place of its name");
        }
        if (named.isEmpty()) {
            doubt().throwIfRaised();
            throw new IllegalArgumentException("no auction " + Texts.quote(auction) + " is listed");
        }
        if (named.size() > 1) {
            throw new IllegalArgumentException(
                    ("nothing was changed: this name has been listed more than once, so this command could be a repeat."
                                    + " For the latest, with its close at %s, give its id in place of its name: %s")
                            .formatted(
                                    Words.time(named.getLast().closeNs()),
                                    named.getLast().id()));
        }
        return named.getFirst().id();
    }

    /** Waits for the outcome. If the log does not decide, the command ends with what {@code standing} makes of the holders. */
    final Outcome decided(Cluster cluster, UrgentOrder sent, Function<UrgentOrder.Holders, String> standing) {
        Outcome outcome = outcome(cluster, sent, standing);
        boolean doubted = doubt().isRaised();
        hasQuorum = true;
        dropDoubt();
        if (doubted && (outcome instanceof Outcome.Refused || outcome.isRepeat())) {
            throw new Misled();
        }
        return outcome;
    }

    private Outcome outcome(Cluster cluster, UrgentOrder sent, Function<UrgentOrder.Holders, String> standing) {
        var _ = sent.holders().thenAccept(holders -> {
            if (holders.answered() < cluster.quorum()) {
                var _ = sent.outcome().orTimeout(WITHOUT_QUORUM_S, TimeUnit.SECONDS);
            }
        });
        try {
            return Futures.await(sent.outcome());
        } catch (ClusterException e) {
            if (e.isRefusal()) {
                throw e;
            }
            UrgentOrder.Holders holders = Futures.await(sent.holders());
            if (holders.answered() >= cluster.quorum()) {
                note("The log gave no outcome: " + e.getMessage());
            } else if (holders.answered() == 0) {
                note(
                        "No validator answered in time, or too few to correct this machine's clock: check that it is right.");
            }
            throw new Failure(
                    Exit.UNAVAILABLE,
                    standing.apply(holders) + " " + howToRepeat() + " once a quorum is back: it cannot act twice.");
        }
    }

    /**
     * @param certain what follows if it is logged in time, as a clause
     * @param doubtful the same if it may not be
     */
    static String prospects(Cluster cluster, UrgentOrder.Holders holders, String certain, String doubtful) {
        return prospects(cluster, holders, "That settles it: " + certain, "When a quorum returns " + certain, doubtful);
    }

    /** The same for an order that voids bids, whose holders must prove its age after a long outage. */
    static String prospectsAtTheClose(Cluster cluster, UrgentOrder.Holders holders, String certain, String doubtful) {
        String onReturn = "When a quorum returns " + certain;
        return prospects(cluster, holders, onReturn, onReturn, doubtful)
                + " From %d s after a close, that takes the word of %d of these holders. You can still cancel or postpone that auction."
                        .formatted(Timer.ORDER_AFTER_CLOSE.duration().toSeconds(), cluster.overlap());
    }

    private static String prospects(
            Cluster cluster, UrgentOrder.Holders holders, String againstLiars, String againstCrashes, String doubtful) {
        String verdict = switch (holders.certainty(cluster)) {
            case AGAINST_LIARS -> againstLiars + ".";
            case AGAINST_CRASHES ->
                "%s, unless one of them lies or loses its disk: to rule that out takes %d."
                        .formatted(againstCrashes, cluster.quorum());
            case NONE ->
                "%s: it takes %d to prevent that, and %d if some lie."
                        .formatted(doubtful, UrgentOrder.Holders.neededAgainstCrashes(cluster), cluster.quorum());
        };
        return "It is held by %d of %d validators. %s".formatted(holders.holding(), cluster.size(), verdict);
    }
}
