package gavel.cli.desk;

import gavel.client.trader.AccountFolder;
import gavel.client.trader.BidName;
import gavel.client.trader.Consent;
import gavel.client.trader.OwnBid;
import gavel.client.trader.Plan;
import gavel.client.trader.Put;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Slip;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.market.Product;
import gavel.sheet.Decimals;
import gavel.sheet.Sheet;
import gavel.sheet.Texts;
import gavel.wire.Digest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A {@link Request} as the desk's API takes it: rows of text under the columns of a file, whether they were typed or read
 * from one.
 *
 * @param rows for {@code AGAIN}, the bids to leave out
 * @param borders for {@code BOOK}, the only ones that it covers
 * @param document the one that the rows were read from
 * @param allow the ids of the slips that the trader means
 * @param shown see {@link Consent}
 * @param id the caller's own name for it
 * @param after the ids of earlier instructions that the trader knows of. What they store counts as shown
 * @param label a few words by which pages list it while it waits
 */
record Form(
        Kind kind,
        List<Row> rows,
        Optional<Set<String>> borders,
        Optional<Document> document,
        Optional<Set<String>> allow,
        Optional<Set<Digest>> shown,
        Optional<String> id,
        Optional<Set<String>> after,
        Optional<String> label) {
    Form(Kind kind, List<Row> rows) {
        this(kind, rows, Optional.empty(), Optional.empty());
    }

    Form(Kind kind, List<Row> rows, Optional<Set<String>> borders, Optional<Document> document) {
        this(
                kind,
                rows,
                borders,
                document,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                Optional.empty());
    }

    enum Kind {
        PLACE,
        BOOK,
        REPLACE,
        WITHDRAW,
        AGAIN
    }

    /**
     * A field that is blank counts as left out.
     *
     * @param slot as a saved list has it. It names no bid, and is here so that a row with nothing else is refused
     * @param unreferenced see {@link BidName}
     * @param delivery see {@link Wish}
     * @param number the row's in its file, for error messages
     */
    record Row(
            String lot,
            Optional<String> amount,
            Optional<String> quantity,
            Optional<String> deposit,
            Optional<String> reference,
            Optional<String> line,
            Optional<String> slot,
            Optional<Boolean> unreferenced,
            Optional<Map<String, String>> delivery,
            Optional<Long> number) {

        private static Row of(Wish wish) {
            BidName name = new BidName(wish.slot(), wish.lot(), wish.reference(), wish.line(), wish.row());
            return of(name, Optional.of(wish.amount()), wish.quantity(), wish.deposit(), wish.delivery());
        }

        private static Row of(Repricing change) {
            return of(
                    change.bid(), Optional.of(change.amount()), change.quantity(), change.deposit(), change.delivery());
        }

        /** A withdrawal's has the amounts of the bid that it ends. A reference says more than the line that follows from it. */
        static Row of(Plan.Step step) {
            Optional<OwnBid> ended = step.from().filter(_ -> step.action() == Plan.Action.WITHDRAW);
            String reference = ended.map(OwnBid::reference).orElse(step.reference());
            return of(
                    new BidName("", step.lot(), reference, reference.isEmpty() ? step.line() : "", Optional.empty()),
                    ended.flatMap(OwnBid::amount).or(step::amount),
                    ended.flatMap(OwnBid::quantity).or(step::quantity),
                    Optional.of(ended.map(OwnBid::deposit).orElse(step.deposit())),
                    Map.of());
        }

        private static Row of(BidName name) {
            return of(name, name.amount(), name.quantity(), Optional.empty(), Map.of());
        }

        private static Row of(
                BidName name,
                Optional<Money> amount,
                Optional<Integer> quantity,
                Optional<Money> deposit,
                Map<String, String> delivery) {
            return new Row(
                    name.lot(),
                    amount.map(Money::toString),
                    quantity.map(String::valueOf),
                    deposit.map(Money::toString),
                    filled(Optional.of(name.reference())),
                    filled(Optional.of(name.line())),
                    filled(Optional.of(name.which())),
                    Optional.of(true).filter(_ -> name.unreferenced()),
                    Optional.of(delivery).filter(cells -> !cells.isEmpty()),
                    name.row());
        }

        private BidName name() {
            return bareName().asking(money(amount), megawatts());
        }

        private BidName bareName() {
            return new BidName(
                    text(slot),
                    Texts.lot(lot),
                    text(reference),
                    text(line),
                    number,
                    Optional.empty(),
                    Optional.empty(),
                    unreferenced.orElse(false));
        }

        private Wish wish() {
            return new Wish(
                    Texts.lot(lot),
                    requiredAmount(),
                    megawatts(),
                    money(deposit),
                    text(reference),
                    text(line),
                    number,
                    delivery.orElse(Map.of()),
                    text(slot));
        }

        private Repricing repricing() {
            return new Repricing(bareName(), requiredAmount(), megawatts(), money(deposit), delivery.orElse(Map.of()));
        }

        private Money requiredAmount() {
            return money(amount)
                    .orElseThrow(
                            () -> new IllegalArgumentException("the bid on " + Texts.quote(lot) + " has no amount"));
        }

        private Optional<Integer> megawatts() {
            return filled(quantity).map(text -> Decimals.whole(text, "MW", Product.MAX_MW));
        }

        private <T> T as(Function<Row, T> convert) {
            try {
                return convert.apply(this);
            } catch (IllegalArgumentException e) {
                throw number.map(row -> new IllegalArgumentException("row " + row + ": " + e.getMessage(), e))
                        .orElse(e);
            }
        }

        private static Optional<Money> money(Optional<String> field) {
            return filled(field).map(Decimals::parse);
        }

        private static String text(Optional<String> field) {
            return Texts.clean(field.orElse(""));
        }

        private static Optional<String> filled(Optional<String> field) {
            return field.filter(text -> !text.isBlank());
        }
    }

    /** A whole book from a program. That sees no preview, so it allows slips by their kind. */
    record Book(List<Row> rows, Optional<Set<String>> borders, Optional<Set<Slip.Kind>> allow) {
        Form form() {
            return new Form(Kind.BOOK, rows, borders, Optional.empty());
        }

        Consent consent() {
            return new Consent(allow.orElse(Set.of()), Set.of());
        }
    }

    /**
     * A direct instruction from a program.
     *
     * @param book whether the bids are the whole book
     */
    record Direct(
            Optional<List<Row>> bids,
            Optional<List<Row>> withdrawals,
            Optional<Boolean> book,
            Optional<Set<Slip.Kind>> allow) {
        Request request() {
            Form placing = new Form(Kind.PLACE, bids.orElse(List.of()));
            Form ending = new Form(Kind.WITHDRAW, withdrawals.orElse(List.of()));
            if (!isBook()) {
                return new Request.Puts(Stream.concat(
                                placing.each(Row::wish).stream().map(Put::bid),
                                ending.each(Row::name).stream().map(Put.Withdrawal::new))
                        .toList());
            } else if (bids.isEmpty() || !ending.rows().isEmpty()) {
                throw new IllegalArgumentException(
                        "a book lists its bids, even if there are none, and has no withdrawals");
            }
            return new Request.Book(placing.each(Row::wish));
        }

        Deed deed() {
            return new Deed(
                    action(),
                    isBook(),
                    List.of(),
                    Stream.concat(bids.stream(), withdrawals.stream())
                            .flatMap(List::stream)
                            .toList());
        }

        private String action() {
            if (isBook()) {
                return "put book";
            } else if (withdrawals.orElse(List.of()).isEmpty()) {
                return "put";
            }
            return bids.orElse(List.of()).isEmpty() ? "put withdraw" : "put and withdraw";
        }

        /** As pages list it while it waits. */
        Form form() {
            return isBook() || !bids.orElse(List.of()).isEmpty()
                    ? new Form(isBook() ? Kind.BOOK : Kind.PLACE, bids.orElse(List.of()))
                    : new Form(Kind.WITHDRAW, withdrawals.orElse(List.of()));
        }

        Consent consent() {
            return new Consent(allow.orElse(Set.of()), Set.of());
        }

        private boolean isBook() {
            return book.orElse(false);
        }
    }

    static Form read(Kind kind, String fileName, byte[] file, Supplier<AccountFolder> folder) {
        if (Sheet.isXml(file) && (kind == Kind.PLACE || kind == Kind.BOOK)) {
            Document document = new Document(fileName, file);
            return new Form(
                    kind,
                    document.wishes(folder.get()).stream().map(Row::of).toList(),
                    Optional.empty(),
                    Optional.of(document));
        }
        List<Row> rows = switch (kind) {
            case PLACE -> rows(Wish.FILE.read(fileName, file), Row::of);
            case BOOK -> rows(Wish.BOOK.read(fileName, file), Row::of);
            case REPLACE -> rows(Repricing.FILE.read(fileName, file), Row::of);
            case WITHDRAW, AGAIN -> rows(BidName.FILE.read(fileName, file), Row::of);
        };
        return new Form(kind, rows);
    }

    boolean hasRowsOf(List<Wish> wishes) {
        return (kind == Kind.PLACE || kind == Kind.BOOK)
                && rows.equals(wishes.stream().map(Row::of).toList());
    }

    Deed deed() {
        return new Deed(
                kind == Kind.BOOK ? "set" : kind.name().toLowerCase(Locale.ROOT),
                kind == Kind.AGAIN || (kind == Kind.BOOK && borders.isEmpty()),
                borders.stream().flatMap(Set::stream).sorted().toList(),
                rows);
    }

    Request request() {
        if (borders.isPresent() && kind != Kind.BOOK) {
            throw new IllegalArgumentException("only a book has borders");
        }
        return switch (kind) {
            case PLACE -> new Request.Place(each(Row::wish));
            case BOOK ->
                borders.isEmpty()
                        ? new Request.Book(each(Row::wish))
                        : new Request.BorderBook(borders.get(), each(Row::wish));
            case REPLACE -> new Request.Replace(each(Row::repricing));
            case WITHDRAW -> new Request.Withdraw(each(Row::name));
            case AGAIN -> new Request.Again(each(Row::name));
        };
    }

    /** @param own what the instructions in {@code after} have stored */
    Consent consent(Set<Digest> own) {
        return new Consent(
                Set.of(),
                allow.orElse(Set.of()),
                shown.map(slots -> Stream.concat(slots.stream(), own.stream()).collect(Collectors.toSet())));
    }

    private <T> List<T> each(Function<Row, T> convert) {
        return rows.stream().map(row -> row.as(convert)).toList();
    }

    private static <T> List<Row> rows(Sheet<T> sheet, Function<T, Row> convert) {
        return sheet.rows().stream().map(convert).toList();
    }
}
