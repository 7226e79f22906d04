package gavel.cli.exchange;

import gavel.cli.Words;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.Address;
import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.protocol.Roster;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/** All that a draft's signers sign, in words. */
final class DraftText {
    private DraftText() {}

    /** It throws for one that no command drafts, so that nobody signs what they cannot read. */
    static String of(Draft draft) {
        if (!(draft.content() instanceof Order.After(long height, Instruction instruction))) {
            throw unknownKind();
        }
        return "%s\nFor cluster %s, drafted at %s, after block %d of its log.\n"
                        .formatted(words(instruction), draft.cluster(), Words.time(draft.issuedNs()), height)
                + draft.approvals().stream()
                        .map(approval -> "Signed by " + approval.key() + "\n")
                        .collect(Collectors.joining());
    }

    static IllegalArgumentException unknownKind() {
        return new IllegalArgumentException("no command drafts an order of this kind");
    }

    private static String words(Instruction instruction) {
        return switch (instruction) {
            case Instruction.Credit(String reference, var rows) ->
                transfers(rows) + "Credit " + AccountOrders.describe(reference, rows) + ".";
            case Instruction.PayOut(String reference, var rows) ->
                transfers(rows) + "Pay out " + AccountOrders.describe(reference, rows) + ".";
            case Instruction.Curtail(var auction, int earlier, var lots, var refunds, var _) ->
                rows(lots, lot -> "lot %d of the listing: %d MW".formatted(lot.lot() + 1L, lot.mw()))
                        + transfers(refunds)
                        + "Curtail auction %s after %s, and refund %s."
                                .formatted(
                                        auction,
                                        Words.count(earlier, "earlier curtailment"),
                                        Words.sum(refunds.stream().map(Instruction.Transfer::amount)));
            case Instruction.ChangeKey(String account, VerifyingKey key) ->
                "Give %s the key %s in later auctions.".formatted(account, key);
            case Instruction.Revoke(String account, VerifyingKey key) ->
                "Give %s the key %s, and void the bids of its old keys.".formatted(account, key);
            case Instruction.GrantKey(String name, VerifyingKey key, var roles) ->
                "Grant the key %s, as %s, with the roles: %s.".formatted(key, name, KeyOrders.roles(roles));
            case Instruction.RevokeKey(String name) -> "Revoke the exchange's key " + name + ".";
            case Instruction.SetRoot(var root) ->
                rows(root.keys(), VerifyingKey::toString)
                        + "Replace the root by any %d of these %d keys."
                                .formatted(root.threshold(), root.keys().size());
            case Instruction.TwoSignatures(boolean needed) -> KeyOrders.needs(needed) + " from now on.";
            case Instruction.Place(Placement next) ->
                rows(
                                next.added(),
                                it -> "shard %d, added by placement %d: %s"
                                        .formatted(it.shard(), it.since(), addresses(it.endpoints())))
                        + rows(
                                next.pins(),
                                pin -> "the account with the hash %d: shard %d".formatted(pin.draw(), pin.shard()))
                        + "%s, and was drawn up after %s. Order it for the auctions that are listed afterwards."
                                .formatted(PlacementOrders.describe(next), Words.count(next.auctions(), "auction"));
            // A cluster's id leaves out its addresses.
            case Instruction.HandOver(Roster roster, var key) ->
                rows(roster.members(), member -> member.name() + ": " + addresses(member.endpoints()))
                        + "End this cluster's log, and hand every account over to cluster %s, at these addresses."
                                .formatted(new Cluster(roster, key).id());
            default -> throw unknownKind();
        };
    }

    private static String addresses(List<Roster.Endpoint> endpoints) {
        return endpoints.stream().map(it -> Address.of(it).toString()).collect(Collectors.joining(" "));
    }

    private static String transfers(List<Instruction.Transfer> rows) {
        return rows(rows, row -> row.account() + " " + row.amount());
    }

    private static <T> String rows(List<T> rows, Function<T, String> text) {
        return rows.stream().map(row -> "  " + text.apply(row) + "\n").collect(Collectors.joining());
    }
}
