package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Imports;
import gavel.client.UrgentOrder;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The orders that say who may bid, and with which key. */
final class BarOrders {
    private BarOrders() {}

    /** A command that may void entries in open auctions. */
    abstract static class Barring extends UrgentAction {
        /** The name is missing only if the validators stopped answering after the order. */
        record Named(Digest auction, Optional<String> name) {
            @Override
            public String toString() {
                return name.map(known -> known + " (" + auction + ")").orElse(auction.toString());
            }
        }

        record Barred(boolean changed, String message, List<Named> reached, List<Named> missed) {}

        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's name.")
        String account;

        /** Waits for the order, and says what it did to each unsettled auction. It fails if it missed one. */
        final Exit report(Client client, UrgentOrder sent, String whose, String done, String repeated) {
            Outcome outcome = decided(
                    client.cluster(),
                    sent,
                    holders -> "no quorum has logged the order yet. "
                            + prospects(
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
            boolean changed = changed(outcome);
            Outcome.Barred barred = (Outcome.Barred) outcome;
            Barred result = new Barred(
                    changed,
                    changed ? done : repeated,
                    named(client, barred.reached()),
                    named(client, barred.missed()));
            print(result, out -> {
                out.println(result.message());
                result.reached().forEach(one -> out.printf("It reached %s: no bid of %s counts there.%n", one, whose));
                result.missed()
                        .forEach(one -> out.printf("It did NOT reach %s: the bids of %s count there.%n", one, whose));
                if (result.reached().isEmpty() && result.missed().isEmpty()) {
                    out.println("No auction is unsettled.");
                }
            });
            if (result.missed().isEmpty()) {
                return Exit.OK;
            }
            note("It cannot reach an auction after its close, or one that was listed before the upgrade to 4.0.0."
                    + " 'gavel exchange cancel' still voids all of an auction's bids until its close entry.");
            return Exit.FAILED;
        }

        private static List<Named> named(Client client, List<Digest> auctions) {
            return auctions.stream().map(id -> new Named(id, name(client, id))).toList();
        }

        /** The order has taken effect, so a failure here must not hide that. */
        private static Optional<String> name(Client client, Digest auction) {
            try {
                return Optional.of(Futures.await(client.reader().auction(auction.toString()))
                        .name());
            } catch (ClusterException _) {
                return Optional.empty();
            }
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
            return report(
                    client,
                    client.exchange(key()).suspend(account),
                    account,
                    account + " is suspended.",
                    account + " was suspended already.");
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
            return order(
                    client,
                    new Instruction.Suspend(account, false),
                    account + " may bid in later auctions. It stays barred from those that the suspension reached.",
                    account + " was not suspended.");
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

        @Override
        Exit give(Client client) {
            VerifyingKey replacement = Imports.key(newKey);
            if (planned && revoke) {
                throw new IllegalArgumentException("give --planned or --revoke, and not both");
            }
            if (revoke) {
                return report(
                        client,
                        client.exchange(key()).revoke(account, replacement),
                        account + "'s old keys",
                        account + " has the new key, and its old keys are revoked. It must place its bids anew.",
                        account + " had that key already, and its old keys were revoked.");
            }
            if (!planned) {
                refuseWhileAnAuctionIsOpen(client);
            }
            return order(
                    client,
                    new Instruction.ChangeKey(account, replacement),
                    account + " has the new key in later auctions. Those already listed still take the old one.",
                    account + " had that key already.");
        }

        private static void refuseWhileAnAuctionIsOpen(Client client) {
            for (AuctionInfo auction : Futures.await(client.reader().auctions())) {
                if (auction.stage() == Stage.OPEN) {
                    throw new IllegalArgumentException(
                            ("nothing was changed: %s is open until %s. If an old key may have been copied, add --revoke,"
                                            + " which voids its bids there. If not, add --planned, which keeps them")
                                    .formatted(auction.name(), Words.time(auction.closeNs())));
                }
            }
        }
    }
}
