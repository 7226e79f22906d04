package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.cli.exchange.Reach.Named;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.Network;
import gavel.client.exchange.Imports;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.Names;
import gavel.protocol.ledger.AuctionKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.NoKey;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The orders that say who may bid, and with which key. */
final class BarOrders {
    private BarOrders() {}

    private static Path attemptFile(ExchangeAction command, String account, String order) {
        return command.besideKey(".gavel-unconfirmed").resolve(Names.check("account", account) + "." + order);
    }

    /** A command that may void entries in open auctions. */
    abstract static class Barring extends UrgentAction {
        record Barred(
                boolean changed,
                String message,
                List<Named> reached,
                List<Named> missed,
                List<Named> unknown,
                List<Named> earlier) {}

        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's name.")
        String account;

        /**
         * Gives the order, and says what it did to each auction. It fails if it missed one.
         *
         * @param replacement empty for a suspension
         */
        final Exit bar(Client client, Optional<VerifyingKey> replacement, String whose, String done, String repeated) {
            Exchange exchange = client.exchange(key());
            FirstAttempt first = new FirstAttempt(
                    attemptFile(this, account, replacement.isPresent() ? "revoke" : "suspend"),
                    client.cluster().id(),
                    this::note);
            Outcome outcome = decided(
                    client.cluster(),
                    replacement.map(key -> exchange.revoke(account, key)).orElseGet(() -> exchange.suspend(account)),
                    holders -> "no quorum has logged the order yet. "
                            + prospectsAtTheClose(
                                    client.cluster(),
                                    holders,
                                    "it will reach every open auction whose close had not come when it was signed",
                                    "It may reach the open auctions, but one may still close first"));
            if (outcome instanceof Outcome.Crossed) {
                throw new Failure(
                        Exit.FAILED,
                        ("another revocation, which named another key, was logged while this one waited. So all of %s's"
                                        + " keys are revoked. Give the command again to name the one that it is to have")
                                .formatted(account));
            }
            if (outcome instanceof Outcome.Refused && !outcome.isRefused(Refusal.TOO_OLD)) {
                first.forgetIfThisOne();
            }
            if (outcome.isRefused(Refusal.KEY_TAKEN)) {
                note("A key that a revocation has ended never works again. 'gavel account new-key' makes another.");
            }
            boolean changed = changed(outcome);
            Reach reach = reach(client, (Outcome.Barred) outcome, replacement, first);
            Barred result = new Barred(
                    changed,
                    changed ? done : repeated,
                    reach.reached(),
                    reach.missed(),
                    reach.unknown(),
                    reach.earlier());
            print(result, out -> {
                out.println(result.message());
                result.reached().forEach(one -> out.printf("It reached %s: no bid of %s counts there.%n", one, whose));
                result.missed()
                        .forEach(one -> out.printf("It did NOT reach %s: the bids of %s count there.%n", one, whose));
                result.unknown()
                        .forEach(one -> out.printf(
                                "It may NOT have reached %s. The validators cannot say: see 'gavel exchange rows'.%n",
                                one));
                if (result.reached().isEmpty()
                        && result.missed().isEmpty()
                        && result.unknown().isEmpty()) {
                    out.println("No auction is unsettled.");
                }
                result.earlier()
                        .forEach(one ->
                                out.printf("It came after the close of %s: any bids of %s count there.%n", one, whose));
            });
            first.forget();
            if (result.missed().isEmpty()) {
                return result.unknown().isEmpty() ? Exit.OK : Exit.FAILED;
            }
            note("It reaches an auction only if it is signed before the close and finds a quorum within 10 s of it,"
                    + " and none that was listed before the upgrade to 4.0.0."
                    + " 'gavel exchange cancel' still voids all of an auction's bids until its close entry.");
            return Exit.FAILED;
        }

        /** The order has taken effect, so a failure here must not hide that. */
        private Reach reach(
                Client client, Outcome.Barred outcome, Optional<VerifyingKey> replacement, FirstAttempt first) {
            try {
                Optional<Long> readmittedNs = replacement.isEmpty() && first.isRepeated()
                        ? Futures.await(client.exchange(key()).readmittedNs(account))
                                .or(() -> readmittedEarlierNs(
                                        first.within(Long.MAX_VALUE).cluster()))
                        : Optional.empty();
                long nowNs = Futures.await(client.reader().clockNs());
                FirstAttempt.Attempt given = first.within(nowNs - readmittedNs.orElse(0L));
                long givenNs = nowNs - given.ageNs();
                Reach reach = reachIn(client, outcome, replacement, givenNs);
                if (!given.cluster().equals(client.cluster().id())) {
                    addEarlierClusters(reach, given.cluster(), replacement, givenNs);
                }
                return reach;
            } catch (ClusterException e) {
                throw new Failure(
                        Exit.UNAVAILABLE,
                        "the order has taken effect, but which auctions it reached is not known: %s. %s"
                                .formatted(e.getMessage(), howToRepeat()));
            }
        }

        private Optional<Long> readmittedEarlierNs(Digest first) {
            for (Cluster cluster : earlierClustersFrom(first).reversed()) {
                try (Network old = new Network(cluster)) {
                    Optional<Long> found =
                            Futures.await(old.client().exchange(key()).readmittedNs(account));
                    if (found.isPresent()) {
                        return found;
                    }
                } catch (ClusterException | IllegalArgumentException _) {
                    // The repeat then answers for every attempt.
                }
            }
            return Optional.empty();
        }

        private List<Cluster> earlierClustersFrom(Digest first) {
            return earlierClusters().stream()
                    .dropWhile(cluster -> !cluster.id().equals(first))
                    .toList();
        }

        private void addEarlierClusters(Reach reach, Digest first, Optional<VerifyingKey> replacement, long givenNs) {
            List<Cluster> since = earlierClustersFrom(first);
            if (since.isEmpty()) {
                reach.addUnknownCluster(first);
            }
            for (Cluster cluster : since) {
                try (Network old = new Network(cluster)) {
                    reach.addAll(reachIn(
                            old.client(), new Outcome.Barred(true, List.of(), List.of()), replacement, givenNs));
                } catch (ClusterException | IllegalArgumentException _) {
                    // It has stopped, or its exchange had another key.
                    reach.addUnknownCluster(cluster.id());
                }
            }
        }

        private Reach reachIn(Client client, Outcome.Barred outcome, Optional<VerifyingKey> replacement, long givenNs) {
            return Reach.of(outcome, Futures.await(client.reader().auctions()), givenNs, auction -> {
                AuctionKeys keys = Futures.await(client.exchange(key()).keys(auction, account));
                return keys.suspended()
                        || NoKey.is(keys.key())
                        || replacement.filter(keys.all()::contains).isPresent();
            });
        }
    }

    @Command(
            name = "suspend",
            description = {
                "Bar an account from later auctions, and void its bids in the open ones for good.",
                "It says which auctions it reached, and exits with 1 if it came too late for one."
            },
            footer = "  gavel exchange suspend hydro")
    static final class Suspend extends Barring {
        @Override
        Exit give(Client client) {
            return bar(
                    client, Optional.empty(), account, account + " is suspended.", account + " was suspended already.");
        }
    }

    @Command(
            name = "readmit",
            description = "End a suspension, for the auctions listed from now on.",
            footer = "  gavel exchange readmit hydro")
    static final class Readmit extends ExchangeAction {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's name.")
        private String account;

        @Override
        protected Exit run(Client client) {
            Exit exit = report(
                    logged(() -> client.exchange(key()).readmit(account)),
                    account + " may bid in later auctions. It stays barred from those that the suspension reached.",
                    account + " was not suspended.");
            FirstAttempt.forget(attemptFile(this, account, "suspend"), this::note);
            return exit;
        }
    }

    @Command(
            name = "change-key",
            description = "Change an account's key. While an auction is open, say whether with --planned or --revoke.",
            footer =
                    "  gavel exchange change-key hydro 3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29 --revoke")
    static final class ChangeKey extends Barring {
        @Parameters(
                index = "1",
                paramLabel = "KEY",
                description = "The new public key, which 'gavel account new-key' printed.")
        private String newKey;

        @Option(names = "--planned", description = "Auctions that are listed already keep the old key, and its bids.")
        private boolean planned;

        @Option(
                names = "--revoke",
                description = "An old key may have been copied. Void every old key's bids in the open auctions,"
                        + " where the new key then works at once.")
        private boolean revoke;

        @Mixin
        private DraftOption draft;

        @Override
        Exit give(Client client) {
            VerifyingKey replacement = Imports.key(newKey);
            if (planned && revoke) {
                throw new IllegalArgumentException("give --planned or --revoke, and not both");
            }
            if (draft.isGiven()) {
                if (!planned && !revoke) {
                    throw new IllegalArgumentException(
                            "an auction may be open when the draft is sent, so give --planned or --revoke");
                }
                return draft(
                        client,
                        draft,
                        client.orders()
                                .draft(
                                        revoke
                                                ? new Instruction.Revoke(account, replacement)
                                                : new Instruction.ChangeKey(account, replacement)));
            }
            if (revoke) {
                return bar(
                        client,
                        Optional.of(replacement),
                        account + "'s old keys",
                        account + " has the new key, and its old keys are revoked. It must place its bids anew.",
                        account + " had that key already, and its old keys were revoked.");
            }
            Optional<String> objection = planned ? Optional.empty() : objection(client);
            if (objection.isPresent()) {
                endEarlierAttempts(client, objection.get(), () -> {
                    doubt().throwIfRaised();
                    return Stream.of(Instruction.Drop.keys(account));
                });
                if (!Futures.await(client.reader().account(account, key()))
                        .balance()
                        .key()
                        .equals(replacement)) {
                    throw new IllegalArgumentException(objection.get());
                }
            }
            return order(
                    client,
                    new Instruction.ChangeKey(account, replacement),
                    account + " has the new key in later auctions. Those already listed still take the old one.",
                    account + " had that key already. If an old one may have been copied, add --revoke.");
        }

        private Optional<String> objection(Client client) {
            return Futures.await(reader(client).auctions()).stream()
                    .filter(auction -> auction.stage() == Stage.OPEN)
                    .findFirst()
                    .map(auction ->
                            ("nothing was changed: %s is open until %s. If an old key may have been copied, add --revoke,"
                                            + " which voids its bids there. If not, add --planned, which keeps them")
                                    .formatted(auction.name(), Words.time(auction.closeNs())));
        }
    }
}
