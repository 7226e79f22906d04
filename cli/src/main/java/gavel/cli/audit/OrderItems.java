package gavel.cli.audit;

import static gavel.cli.audit.OrderItems.Field.ACCOUNT;
import static gavel.cli.audit.OrderItems.Field.AMOUNT;
import static gavel.cli.audit.OrderItems.Field.AUCTION;
import static gavel.cli.audit.OrderItems.Field.AUCTION_NAME;
import static gavel.cli.audit.OrderItems.Field.CLOSE;
import static gavel.cli.audit.OrderItems.Field.DEPOSIT;
import static gavel.cli.audit.OrderItems.Field.DETAIL;
import static gavel.cli.audit.OrderItems.Field.KEY;
import static gavel.cli.audit.OrderItems.Field.LOT;
import static gavel.cli.audit.OrderItems.Field.MW;
import static gavel.cli.audit.OrderItems.Field.REFERENCE;

import gavel.cli.Words;
import gavel.client.audit.SignedDay;
import gavel.protocol.Listing;
import gavel.protocol.Roster;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.market.Capacity;
import gavel.wire.Digest;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What each kind of order asks, as rows of one table. Every order has at least one. */
record OrderItems(SignedDay day) {
    enum Field {
        REFERENCE,
        ACCOUNT,
        AMOUNT,
        DEPOSIT,
        KEY,
        AUCTION_NAME,
        CLOSE,
        LOT,
        MW,
        DETAIL,
        AUCTION;

        String heading() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** One row's cells. A value may be an Optional. */
    record Item(Map<Field, Object> cells) {
        private static final Item EMPTY = new Item(Map.of());

        Object get(Field field) {
            return cells.getOrDefault(field, "");
        }

        private Item with(Field field, Object value) {
            Map<Field, Object> more = new EnumMap<>(Field.class);
            more.putAll(cells);
            more.put(field, value);
            return new Item(more);
        }
    }

    Stream<Item> of(Instruction instruction) {
        return switch (instruction) {
            case Instruction.Enrol(var rows) ->
                rows.stream()
                        .map(row -> item(ACCOUNT, row.account())
                                .with(KEY, row.key())
                                .with(DEPOSIT, row.deposit()));
            case Instruction.Allow(var rows) when rows.isEmpty() -> detail("every account has the default allowance");
            case Instruction.Allow(var rows) ->
                rows.stream().map(row -> item(ACCOUNT, row.account()).with(DETAIL, Words.count(row.bids(), "bid")));
            case Instruction.Credit(String reference, var rows) -> transfers(item(REFERENCE, reference), rows);
            case Instruction.PayOut(String reference, var rows) -> transfers(item(REFERENCE, reference), rows);
            case Instruction.PayOutV1(String reference, var rows) -> transfers(item(REFERENCE, reference), rows);
            case Instruction.Suspend(String account, boolean suspended) -> suspension(account, suspended);
            case Instruction.SuspendV1(String account, boolean suspended) -> suspension(account, suspended);
            case Instruction.Revoke(String account, var key) ->
                Stream.of(item(ACCOUNT, account).with(KEY, key));
            case Instruction.ChangeKey(String account, var key) ->
                Stream.of(item(ACCOUNT, account).with(KEY, key));
            case Instruction.ListAuction terms -> listing(terms.listing());
            case Instruction.ListAuctionV1 terms -> listing(terms.listing());
            case Instruction.Cancel(Digest id, var newCloseNs, String reason) ->
                Stream.of(auction(id).with(CLOSE, newCloseNs.map(Words::time)).with(DETAIL, reason));
            case Instruction.WithdrawLots(Digest id, var lots) -> lots.stream().map(lot -> lot(id, lot));
            case Instruction.Amend(Digest id, var lots) -> levels(id, lots);
            case Instruction.Curtail order ->
                Stream.concat(
                        levels(order.auction(), order.lots()), transfers(auction(order.auction()), order.refunds()));
            case Instruction.GrantKey(String name, var key, var roles) ->
                Stream.of(item(KEY, key)
                        .with(
                                DETAIL,
                                roles.stream()
                                        .map(role -> role.name().toLowerCase(Locale.ROOT))
                                        .collect(Collectors.joining(", ", name + ": ", ""))));
            case Instruction.RevokeKey(String name) -> detail(name);
            case Instruction.SetRoot(var root) ->
                root.keys().stream()
                        .map(key -> item(KEY, key)
                                .with(
                                        DETAIL,
                                        root.threshold() + " of " + root.keys().size()));
            case Instruction.TwoSignatures(boolean needed) -> detail(needed ? "needed" : "not needed");
            case Instruction.Place(var it) ->
                detail("placement %d: shards %d, pinned accounts %d"
                        .formatted(it.number(), it.shards(), it.pins().size()));
            case Instruction.Drop _, Instruction.DropV1 _ ->
                detail("ends a command's earlier attempts, and changes nothing else");
            case Instruction.HandOver order -> cluster("to", order.roster());
            case Instruction.HandOverV1 order ->
                detail("to epoch " + order.roster().epoch() + " of "
                        + order.roster().name());
            case Instruction.Inherit order -> cluster("from", order.roster());
            case Instruction.InheritV1 order -> of(order.current());
            case Instruction.Recall order -> recall(order.auctions().size());
            case Instruction.RecallV1 order -> recall(order.auctions().size());
        };
    }

    private Stream<Item> listing(Listing listing) {
        Item auction = item(AUCTION, day.id(listing))
                .with(AUCTION_NAME, listing.name())
                .with(CLOSE, Words.time(listing.closeNs()));
        return listing.lots().stream()
                .map(lot -> auction.with(LOT, lot.name())
                        .with(DEPOSIT, lot.deposit())
                        .with(MW, Optional.of(lot.offeredMw()).filter(_ -> lot.isDivisible())));
    }

    private Stream<Item> levels(Digest auction, List<Capacity.Level> levels) {
        return levels.stream().map(level -> lot(auction, level.lot()).with(MW, level.mw()));
    }

    /** A refused order may name any position. */
    private Item lot(Digest auction, int position) {
        return day.listing(auction)
                .filter(listing -> position >= 0 && position < listing.lots().size())
                .map(listing ->
                        auction(auction).with(LOT, listing.lots().get(position).name()))
                .orElseGet(() -> auction(auction).with(DETAIL, "lot number " + (position + 1L) + " of its listing"));
    }

    private Item auction(Digest id) {
        return item(AUCTION, id).with(AUCTION_NAME, day.name(id));
    }

    private static Stream<Item> transfers(Item common, List<Instruction.Transfer> rows) {
        return rows.stream().map(row -> common.with(ACCOUNT, row.account()).with(AMOUNT, row.amount()));
    }

    private static Stream<Item> suspension(String account, boolean suspended) {
        return Stream.of(item(ACCOUNT, account).with(DETAIL, suspended ? "suspends" : "admits again"));
    }

    private static Stream<Item> cluster(String way, Roster roster) {
        return detail(way + " epoch " + roster.epoch() + " of " + roster.name());
    }

    private static Stream<Item> recall(int names) {
        return detail("the names of " + Words.count(names, "earlier auction"));
    }

    private static Stream<Item> detail(String text) {
        return Stream.of(item(DETAIL, text));
    }

    private static Item item(Field field, Object value) {
        return Item.EMPTY.with(field, value);
    }
}
