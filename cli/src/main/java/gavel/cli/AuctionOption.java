package gavel.cli;

import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Doubt;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.trader.Trader;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Which auction a command is about. Where there is only one that makes sense, it need not be named. */
public final class AuctionOption {
    @Option(
            names = "--auction",
            paramLabel = "NAME",
            description =
                    "The auction's name or id. Without it: the one that is open, or for results the one whose close came last. "
                            + "To bid you must give it, once the cluster has had another auction.")
    private @Nullable String name;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    /** By client, since a command may go on to another cluster. */
    private final Map<Client, List<AuctionInfo>> listed = new HashMap<>();

    /** The open one. */
    public AuctionInfo open(Client client) {
        return name != null ? named(client, name) : onlyOpen(client);
    }

    /**
     * For bidding. A command may be the retry of one that left no trace, or whose success nobody saw, so its own words
     * are all that says which auction it is for. They are refused if they could ever have meant another. A cancelled
     * auction of the same name is the same one, postponed. Only a quorum can say which listing that is now.
     */
    public AuctionInfo meant(Client client, Trader trader) {
        listed.put(client, trader.auctionsToBidIn());
        AuctionInfo auction = open(client);
        if (auction.hasEnded()) {
            requireCurrent(client);
        }
        if (!isOpen(auction) || auction.id().toString().equals(name)) {
            return auction;
        }
        List<AuctionInfo> others = all(client).reversed().stream()
                .filter(other -> !other.id().equals(auction.id()))
                .filter(other ->
                        other.stage() != Stage.CANCELLED || !other.name().equals(auction.name()))
                .toList();
        Optional<AuctionInfo> namesake = others.stream()
                .filter(other -> other.name().equals(auction.name()))
                .findFirst();
        Optional<String> earlier = (name == null ? others.stream().findFirst() : namesake)
                .map(other -> other.name() + ", whose close was set for " + Words.time(other.closeNs()))
                .or(() -> Optional.of("an auction before the handover")
                        .filter(_ -> name == null && client.cluster().roster().epoch() > 1));
        if (earlier.isPresent()) {
            throw new Failure(
                    Exit.BAD_INPUT,
                    "nothing was sent: this command could be a repeat of one for %s. For %s, which closes at %s, give --auction %s"
                            .formatted(
                                    earlier.get(),
                                    auction.name(),
                                    Words.time(auction.closeNs()),
                                    namesake.isPresent() ? auction.id() : auction.name()));
        }
        return auction;
    }

    /** For looking: the open one, or else the latest. */
    public AuctionInfo current(Client client) {
        if (name != null) {
            return named(client, name);
        }
        List<AuctionInfo> all = all(client);
        if (all.stream().allMatch(AuctionInfo::hasEnded)) {
            requireCurrent(client);
        }
        return all.stream().anyMatch(AuctionOption::isOpen) ? onlyOpen(client) : all.getLast();
    }

    /** The same for a trader, whose folder knows the auctions in an outage. */
    public AuctionInfo current(Client client, Trader trader) {
        recall(client, trader);
        return current(client);
    }

    /** Takes the auctions from the cluster, or in an outage from the folder, so that the stored bids can still be listed. */
    private void recall(Client client, Trader trader) {
        try {
            chooseAmong(client, doubt -> {
                List<AuctionInfo> all = trader.auctions(doubt);
                return doubt.isRaised() ? trader.knownAuctions() : all;
            });
        } catch (ClusterException e) {
            List<AuctionInfo> known = trader.knownAuctions();
            if (e.isRefusal()
                    || known.isEmpty()
                    || (name != null && among(known, name).isEmpty())) {
                throw e;
            }
            chooseUnconfirmed(client, known);
        }
    }

    /** For a command that reads its auction's state by itself, and may outlast an outage. */
    private void chooseAmong(Client client, Function<Doubt, List<AuctionInfo>> read) {
        Doubt doubt = new Doubt();
        List<AuctionInfo> all = read.apply(doubt);
        if (doubt.isRaised()) {
            chooseUnconfirmed(client, all);
        } else {
            listed.put(client, all);
        }
    }

    /** The choice holds if a quorum knows of no further auction that could have been meant. An id means only one. */
    private void chooseUnconfirmed(Client client, List<AuctionInfo> known) {
        listed.put(client, known);
        Set<String> ids = known.stream().map(auction -> auction.id().toString()).collect(Collectors.toSet());
        if (name == null || !ids.contains(name)) {
            action().confirmAtEnd(() -> isEveryCandidateAmong(client, ids));
        }
    }

    private boolean isEveryCandidateAmong(Client client, Set<String> ids) {
        try {
            return Futures.await(client.reader().auctions()).stream()
                    .filter(auction -> name == null || auction.name().equals(name))
                    .allMatch(auction -> ids.contains(auction.id().toString()));
        } catch (ClusterException _) {
            return false;
        }
    }

    private ClusterAction action() {
        return (ClusterAction) command.userObject();
    }

    private Reader reader(Client client) {
        return client.reader().despite(action().doubt());
    }

    /** For waiting: one that is being opened, or else the open one, or else as for results. */
    public AuctionInfo awaited(Client client) {
        chooseAmong(
                client, doubt -> Futures.await(client.reader().despite(doubt).auctions()));
        if (name != null) {
            return named(client, name);
        }
        List<AuctionInfo> all = all(client);
        return all.stream()
                .filter(auction -> hasClosed(auction) && !auction.hasEnded())
                .findFirst()
                .orElseGet(
                        () -> all.stream().anyMatch(AuctionOption::isOpen) ? nextToClose(client) : latestDue(client));
    }

    /** Whoever starts to wait a moment too late must not get the next day's results in place of today's. */
    private AuctionInfo nextToClose(Client client) {
        AuctionInfo open = onlyOpen(client);
        long nowNs = Futures.await(client.reader().clockNs());
        AuctionInfo due = latestDue(all(client), nowNs);
        if (due.hasEnded() && due.closeNs() <= nowNs && nowNs - due.closeNs() < open.closeNs() - nowNs) {
            throw new Failure(
                    Exit.BAD_INPUT,
                    "the close of %s, which has ended, is nearer than that of %s: choose one with --auction"
                            .formatted(due.name(), open.name()));
        }
        return open;
    }

    /** For results. */
    public AuctionInfo closed(Client client) {
        AuctionInfo auction = name != null ? named(client, name) : latestDue(client);
        if (isOpen(auction)) {
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "%s is sealed: its close is at %s%s"
                            .formatted(
                                    auction.name(),
                                    Words.time(auction.closeNs()),
                                    Lateness.ofTheClose(client, auction)));
        }
        return auction;
    }

    private AuctionInfo named(Client client, String word) {
        try {
            return Optional.ofNullable(listed.get(client))
                    .flatMap(all -> among(all, word))
                    .orElseGet(() -> Futures.await(reader(client).auction(word)));
        } catch (ClusterException e) {
            if (!e.isRefusal()) {
                throw e;
            }
            String lack = explained(client, String.valueOf(e.getMessage()));
            throw mayBeEarlier(client, word) ? new Failure.EarlierAuction(lack) : new Failure(Exit.FAILED, lack);
        }
    }

    /** A cluster knows its predecessors' auctions by name, but not by id. */
    private static boolean mayBeEarlier(Client client, String word) {
        return client.cluster().roster().epoch() > 1
                && (word.matches("[0-9a-f]{64}")
                        || Futures.await(client.reader().isInheritedName(word)));
    }

    private static Optional<AuctionInfo> among(List<AuctionInfo> all, String word) {
        return all.reversed().stream()
                .filter(auction ->
                        auction.name().equals(word) || auction.id().toString().equals(word))
                .findFirst();
    }

    private List<AuctionInfo> all(Client client) {
        List<AuctionInfo> all =
                listed.computeIfAbsent(client, _ -> Futures.await(reader(client).auctions()));
        if (all.isEmpty()) {
            throw new Failure(Exit.FAILED, explained(client, "no auction is listed"));
        }
        return all;
    }

    private static String explained(Client client, String lack) {
        return Futures.await(client.reader().awaitsInheritance())
                ? lack + ". This cluster has yet to take over, so use the old cluster file."
                : lack;
    }

    /** A cluster that cannot say is taken to be current, so that the folder can be read in an outage. */
    private static void requireCurrent(Client client) {
        ClusterAction.requireCurrent(client.reader()
                .despite(new Doubt())
                .successor()
                .orTimeout(Futures.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .exceptionally(_ -> Optional.empty())
                .join());
    }

    private AuctionInfo onlyOpen(Client client) {
        List<AuctionInfo> open =
                all(client).stream().filter(AuctionOption::isOpen).toList();
        if (open.size() > 1) {
            throw new Failure(
                    Exit.BAD_INPUT,
                    open.stream().map(AuctionInfo::name).collect(Collectors.joining(", "))
                            + " are open: choose one with --auction");
        }
        return open.stream()
                .findFirst()
                .orElseThrow(() -> new Failure(Exit.FAILED, explained(client, "no auction is open")));
    }

    private AuctionInfo latestDue(Client client) {
        var successor = reader(client).successor();
        AuctionInfo due = latestDue(all(client), Futures.await(client.reader().clockNs()));
        ClusterAction.requireCurrent(Futures.await(successor));
        if (due.hasEnded() && action().doubt().isRaised()) {
            throw new Failure(
                    Exit.UNAVAILABLE,
                    "the validators hear no quorum, and may not know of an auction after %s. To see it all the same, give --auction %s"
                            .formatted(due.name(), due.id()));
        }
        return due;
    }

    /**
     * The auction whose close came last, even if it is still sealed or was cancelled: an earlier one's figures would pass
     * for its own. A postponed one stands for the auction that took its place, from the earlier of their closes.
     */
    static AuctionInfo latestDue(List<AuctionInfo> all, long nowNs) {
        record Due(long closeNs, AuctionInfo auction) {}
        Map<String, AuctionInfo> nextOfName = new HashMap<>();
        List<Due> latestFirst = new ArrayList<>();
        for (AuctionInfo listed : all.reversed()) {
            AuctionInfo auction =
                    listed.stage() == Stage.CANCELLED ? nextOfName.getOrDefault(listed.name(), listed) : listed;
            nextOfName.put(listed.name(), auction);
            latestFirst.add(new Due(Math.min(listed.closeNs(), auction.closeNs()), auction));
        }
        Comparator<Due> byClose = Comparator.comparingLong(Due::closeNs)
                .thenComparing(due -> due.auction().stage() != Stage.CANCELLED);
        return latestFirst.stream()
                .filter(due -> hasClosed(due.auction()) || due.closeNs() <= nowNs)
                .reduce(BinaryOperator.maxBy(byClose))
                .map(Due::auction)
                .orElse(all.getLast());
    }

    private static boolean hasClosed(AuctionInfo auction) {
        return !isOpen(auction) && auction.stage() != Stage.CANCELLED;
    }

    private static boolean isOpen(AuctionInfo auction) {
        return auction.stage() == Stage.OPEN;
    }
}
