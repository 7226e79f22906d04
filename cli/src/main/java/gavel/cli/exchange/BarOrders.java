package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.exchange.Imports;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Stage;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The orders that say who may bid, and with which key. */
final class BarOrders {
    private BarOrders() {}

    @Command(
            name = "suspend",
            description = {
                "Bar an account from later auctions, and void its bids in the open ones for good.",
                "It says which auctions it reached, and exits with 1 if it came too late for one."
            },
            footer = "  gavel exchange suspend hydro")
    static final class Suspend extends UrgentAction {
        @Parameters(paramLabel = "ACCOUNT", description = "The account's name.")
        private String account;

        @Override
        Exit give(Client client) {
            return new Barring(new Giving(this, client, Optional.empty(), Optional.empty()), account, Optional.empty())
                    .give(account, account + " is suspended.", account + " was suspended already.");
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
                    logged(() -> exchange(client).readmit(account)),
                    account + " may bid in later auctions. It stays barred from those that the suspension reached.",
                    account + " was not suspended.");
            FirstAttempt.forget(Barring.attemptFile(this, account, "suspend"), this::note);
            return exit;
        }
    }

    @Command(
            name = "change-key",
            description = "Change an account's key. While an auction is open, say whether with --planned or --revoke.",
            footer =
                    "  gavel exchange change-key hydro 3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29 --revoke")
    static final class ChangeKey extends UrgentAction {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account's name.")
        private String account;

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
            if (revoke) {
                return revoke(draft.giving(this, client), new Instruction.Revoke(account, replacement));
            }
            if (draft.isGiven() && !planned) {
                throw new IllegalArgumentException(
                        "an auction may be open when the draft is sent, so give --planned or --revoke");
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
            return changeKey(draft.giving(this, client), new Instruction.ChangeKey(account, replacement));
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

    static Exit changeKey(Giving giving, Instruction.ChangeKey change) {
        return giving.order(
                change,
                change.account() + " has the new key in later auctions. Those already listed still take the old one.",
                change.account() + " had that key already. If an old one may have been copied, add --revoke.");
    }

    static Exit revoke(Giving giving, Instruction.Revoke revoke) {
        String account = revoke.account();
        return new Barring(giving, account, Optional.of(revoke.replacement()))
                .give(
                        account + "'s old keys",
                        account + " has the new key, and its old keys are revoked. It must place its bids anew.",
                        account + " had that key already, and its old keys were revoked.");
    }
}
