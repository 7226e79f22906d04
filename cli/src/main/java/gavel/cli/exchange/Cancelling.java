package gavel.cli.exchange;

import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.UrgentOrder;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.wire.Digest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command that may cancel an auction. */
abstract class Cancelling extends UrgentAction {
    private @Nullable AuctionInfo cancelled;

    /** No listing takes such a name now, but one that a release up to 3.0.0 listed may be open. */
    final boolean isInherited(Client client, String name) {
        return client.cluster().roster().epoch() > 1
                && Futures.await(reader(client).isInheritedName(name));
    }

    /** Says whether it changed anything. If the log does not decide, the command ends with how many hold the order. */
    final boolean cancel(Client client, AuctionInfo auction, UrgentOrder sent) {
        boolean changed = cancel(client, auction.name(), auction.hasEnded(), sent);
        cancelled = auction;
        return changed;
    }

    /** The same for an auction that too few validators could be asked about. */
    final boolean cancelUnseen(Client client, Digest auction, String reason) {
        boolean changed =
                cancel(client, auction.toString(), false, exchange(client).cancel(auction, reason));
        cancelled = Futures.await(client.reader().auction(auction.toString()));
        return changed;
    }

    private boolean cancel(Client client, String name, boolean hasEnded, UrgentOrder sent) {
        Cluster cluster = client.cluster();
        return changed(decided(
                cluster,
                sent,
                holders -> hasEnded
                        ? name + " has ended already, but no quorum answers."
                        : "no quorum has logged the cancellation of %s yet. %s"
                                .formatted(
                                        name,
                                        prospects(
                                                cluster,
                                                holders,
                                                "the auction will be cancelled",
                                                "The auction may be cancelled, but it may still close"))));
    }

    /** If this command cancelled an auction. It may take some seconds, so it comes last. */
    final void nameValidatorsWithoutIt(Client client) {
        if (cancelled == null) {
            return;
        }
        Cluster cluster = client.cluster();
        List<String> without =
                Futures.await(client.exchange(key()).validatorsWithoutCancellation(cancelled.id())).stream()
                        .map(validator ->
                                cluster.roster().members().get(validator - 1).name())
                        .toList();
        if (!without.isEmpty()) {
            note(
                    ("Not known to have logged the cancellation: %s. Until they have, the cancelled bids are safe from only %s"
                                    + " after the close at %s, and not from %d. To ask again, cancel it again by its id: %s")
                            .formatted(
                                    String.join(", ", without),
                                    Words.count(cluster.overlap() - 1, "validator"),
                                    Words.time(cancelled.closeNs()),
                                    cluster.quorum() - 1,
                                    cancelled.id()));
        }
    }
}
