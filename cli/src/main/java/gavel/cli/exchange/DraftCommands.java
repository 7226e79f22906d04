package gavel.cli.exchange;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.Words;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Cluster;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.wire.Digest;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What takes a drafted order from its file to the log. */
final class DraftCommands {
    private DraftCommands() {}

    private static Draft read(Path file) {
        Draft draft = DraftOption.FORMAT.read(file);
        if (!draft.verify()) {
            throw new IllegalArgumentException(file + " has been changed since it was signed: draft the order anew");
        }
        var _ = words(draft);
        return draft;
    }

    /** All that it orders. It throws for one that no command drafts, so that nobody signs what they cannot read. */
    private static String words(Draft draft) {
        return switch (draft.content() instanceof Order.After after ? after.instruction() : null) {
            case Instruction.PayOut(String reference, var rows) ->
                rows.stream()
                                .map(row -> "  " + row.account() + " " + row.amount() + "\n")
                                .collect(Collectors.joining())
                        + "Pay out %s in %s, as %s."
                                .formatted(
                                        Words.sum(rows.stream().map(Instruction.Transfer::amount)),
                                        Words.count(rows.size(), "row"),
                                        reference);
            case Instruction.ChangeKey(String account, VerifyingKey key) ->
                "Give %s the key %s in later auctions.".formatted(account, key);
            case Instruction.Revoke(String account, VerifyingKey key) ->
                "Give %s the key %s, and void the bids of its old keys.".formatted(account, key);
            case Instruction.GrantKey(String name, VerifyingKey key, var roles) ->
                "Grant the key %s, as %s, with the roles: %s.".formatted(key, name, KeyOrders.roles(roles));
            case Instruction.RevokeKey(String name) -> "Revoke the exchange's key " + name + ".";
            case Instruction.SetRoot(var root) ->
                root.keys().stream().map(key -> "  " + key + "\n").collect(Collectors.joining())
                        + "Replace the root by any %d of these %d keys."
                                .formatted(root.threshold(), root.keys().size());
            case Instruction.TwoSignatures(boolean needed) ->
                "Ask for %s on a payout or a trader's new key.".formatted(needed ? "two signatures" : "one signature");
            case Instruction.Place(var placement) ->
                PlacementOrders.describe(placement) + ". Order it for the auctions that are listed afterwards.";
            case Instruction.HandOver(var roster, var key) ->
                "End this cluster's log, and hand every account over to cluster " + new Cluster(roster, key).id() + ".";
            case null, default -> throw new IllegalArgumentException("no command drafts an order of this kind");
        };
    }

    private static void show(Draft draft, PrintWriter out) {
        out.println(words(draft));
        out.printf("For cluster %s, drafted at %s.%n", draft.cluster(), Words.time(draft.issuedNs()));
        draft.approvals().forEach(approval -> out.printf("Signed by %s%n", approval.key()));
    }

    @Command(
            name = "show",
            description = "Show what a draft orders, and who has signed it. It needs no network.",
            footer = "  gavel exchange show payouts.order")
    static final class Show extends Action {
        @Parameters(paramLabel = "FILE", description = "What --draft wrote.")
        private Path file;

        @Override
        protected Exit run() {
            Draft draft = read(file);
            print(draft, out -> show(draft, out));
            return Exit.OK;
        }
    }

    @Command(
            name = "sign",
            description = "Add a key's signature to a draft. It needs no network. Read the draft with 'show' first.",
            footer = "  gavel exchange sign payouts.order --key anna.key")
    static final class Sign extends Action {
        @Parameters(paramLabel = "FILE", description = "What --draft wrote.")
        private Path file;

        @Option(names = "--key", required = true, paramLabel = "FILE", description = "The key to sign with.")
        private Path key;

        @Override
        protected Exit run() {
            Draft signed = read(file).signedBy(KeyFile.read(key));
            DraftOption.FORMAT.write(file, signed);
            print(signed, out -> show(signed, out));
            return Exit.OK;
        }
    }

    @Command(
            name = "send",
            description = "Give a signed draft to the validators. It needs no key, and cannot act twice.",
            footer = "  gavel exchange send payouts.order")
    static final class Send extends UrgentAction {
        /** These never reach the log, so the same draft can yet pass. */
        private static final Set<Refusal> UNDECIDED = Set.of(
                Refusal.BUSY,
                Refusal.BAD_SIGNATURE,
                Refusal.NOT_PERMITTED,
                Refusal.TOO_FEW_OF_THE_ROOT,
                Refusal.SECOND_SIGNATURE,
                Refusal.NEW_ROOT_UNPROVED);

        @Parameters(
                paramLabel = "FILE",
                arity = "1..*",
                description = "The draft, or copies of it that were signed apart.")
        private List<Path> files;

        @Override
        Exit give(Client client) {
            Order order = joined(client.cluster()).order();
            Outcome outcome = order.instruction().isUrgent()
                    ? decided(
                            client.cluster(),
                            client.orders().sendUrgently(order),
                            holders -> "no quorum has logged the order yet. It is held by %d of %d validators."
                                    .formatted(
                                            holders.holding(), client.cluster().size()))
                    : outcome(() -> client.orders().send(order));
            if (outcome.isRefused(Refusal.TOO_OLD)) {
                note(
                        "A draft lapses once another order about the same thing is logged. If it is still meant, draft it anew.");
            } else if (outcome instanceof Outcome.Refused refused && !UNDECIDED.contains(refused.refusal())) {
                note("A refused draft stays refused. Once the cause has gone, draft it anew.");
            }
            if (outcome instanceof Outcome.Crossed) {
                throw new Failure(
                        Exit.FAILED,
                        "another revocation was logged since this one was drafted, so all of the account's keys are revoked. Draft it anew");
            }
            Exit exit = report(
                    changed(outcome),
                    "It is in the log." + next(order.instruction()),
                    "Nothing changed: an earlier order had done this." + next(order.instruction()));
            return outcome instanceof Outcome.Barred barred && !barred.missed().isEmpty()
                    ? missed(client, barred.missed())
                    : exit;
        }

        private Draft joined(Cluster cluster) {
            Draft all = read(files.getFirst());
            for (Path file : files.subList(1, files.size())) {
                Draft copy = read(file);
                if (!copy.cluster().equals(all.cluster())
                        || copy.issuedNs() != all.issuedNs()
                        || !all.with(copy.approvals()).verify()) {
                    throw new IllegalArgumentException(
                            file + " is not a copy of " + files.getFirst() + ": send one order at a time");
                }
                all = all.with(copy.approvals());
            }
            if (!all.cluster().equals(cluster.id())) {
                throw new IllegalArgumentException(
                        "it was drafted for cluster %s, and this is cluster %s".formatted(all.cluster(), cluster.id()));
            }
            if (all.approvals().isEmpty()) {
                throw new IllegalArgumentException("nobody has signed it: see 'gavel exchange sign'");
            }
            return all;
        }

        private static String next(Instruction instruction) {
            return switch (instruction) {
                case Instruction.PayOut payOut ->
                    " Send real money only for what 'gavel exchange payouts --reference %s' shows as paid."
                            .formatted(payOut.reference());
                case Instruction.HandOver _ -> " Now give 'gavel exchange hand-over' again, without --draft.";
                default -> "";
            };
        }

        private Exit missed(Client client, List<Digest> auctions) {
            for (Digest id : auctions) {
                AuctionInfo auction = Futures.await(client.reader().auction(id.toString()));
                note("It did NOT reach %s (%s): the old keys' bids count there.".formatted(auction.name(), id));
            }
            return Exit.FAILED;
        }
    }
}
