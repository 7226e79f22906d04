package gavel.rehearsal.workload;

import gavel.protocol.market.Product;
import gavel.rehearsal.files.BadFileException;
import gavel.rehearsal.files.CsvReader;
import gavel.rehearsal.files.CsvWriter;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.workload.BidRow.Flaw;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One auction day. The bids are streamed, because a large day's do not fit in a small machine. */
public record Workload(Day day, List<LotRow> lots, List<AccountRow> accounts, Bids bids, List<Fault> faults) {
    private static final List<String> LOT_COLUMNS = List.of("lot", "reserve", "quantity", "minutes");
    private static final List<String> ACCOUNT_COLUMNS =
            List.of("account", "funds", "greedy_bids", "greedy_from_ms", "trader");
    private static final List<String> BID_COLUMNS =
            List.of("at_ms", "account", "lot", "amount", "deposit", "flaw", "line", "quantity", "set");
    private static final Spellings<Flaw> FLAWS = new Spellings<>(Flaw.class);
    private static final Spellings<TraderKind> TRADERS = new Spellings<>(TraderKind.class);

    /** The rows in order, the same each time they are asked for. */
    public interface Bids {
        void forEach(Consumer<BidRow> each);

        default List<BidRow> where(Predicate<BidRow> wanted) {
            List<BidRow> rows = new ArrayList<>();
            forEach(bid -> {
                if (wanted.test(bid)) {
                    rows.add(bid);
                }
            });
            return rows;
        }
    }

    /** Reads a folder. An error in {@code bids.csv} shows when the bids are first streamed. */
    public static Workload read(Path dir) {
        Day day = JsonFiles.read(dir.resolve("day.json"), Day.class);
        Map<String, Integer> lotIndex = new HashMap<>();
        Map<String, Integer> accountIndex = new HashMap<>();
        List<LotRow> lots = CsvReader.list(
                dir.resolve("lots.csv"),
                LOT_COLUMNS.subList(0, 2),
                row -> new LotRow(
                        define(row, "lot", lotIndex),
                        row.cents("reserve"),
                        count(row, "quantity", 0, Product.MAX_MW),
                        count(row, "minutes", LotRow.HOUR, Product.MAX_MINUTES)));
        if (lots.isEmpty()) {
            throw new BadFileException(dir.resolve("lots.csv"), "an auction needs at least one lot");
        }
        List<AccountRow> accounts = CsvReader.list(
                dir.resolve("accounts.csv"),
                ACCOUNT_COLUMNS.subList(0, 2),
                row -> new AccountRow(
                        define(row, "account", accountIndex),
                        row.cents("funds"),
                        Math.clamp(row.wholeOr("greedy_bids", 0), -1, Integer.MAX_VALUE),
                        row.text("greedy_from_ms").isEmpty() ? 0 : millis(row, "greedy_from_ms"),
                        row.word("trader", TRADERS)));
        Path file = dir.resolve("bids.csv");
        Recipe recipe = day.recipe();
        Bids bids = recipe != null && !Files.exists(file)
                ? new StandardDay(recipe)
                : each ->
                        CsvReader.forEach(file, BID_COLUMNS.subList(0, 5), new BidParser(accountIndex, lotIndex, each));
        return new Workload(day, lots, accounts, bids, Fault.read(dir.resolve("faults.csv"), day.validators()));
    }

    /** Whether any account runs the product's own trader. */
    public boolean isReal() {
        return accounts.stream().anyMatch(account -> account.trader() != TraderKind.NONE);
    }

    public boolean needsSpares() {
        return faults.stream().anyMatch(fault -> fault.action() == Fault.Action.FENCE);
    }

    /** This day with more accounts, each like {@code model} and named after it with a number. */
    public Workload plusAccounts(int count, AccountRow model) {
        List<AccountRow> all = new ArrayList<>(accounts);
        for (int i = 1; i <= count; i++) {
            all.add(new AccountRow(model.name() + "-" + i, model.funds(), model.greedyBids(), model.greedyFromMs()));
        }
        return new Workload(day, lots, all, bids, faults);
    }

    public Workload plusFaults(List<Fault> more) {
        List<Fault> all = new ArrayList<>(faults);
        all.addAll(more);
        all.sort(Comparator.comparingLong(Fault::atMs));
        return withFaults(all);
    }

    public Workload withFaults(List<Fault> others) {
        return new Workload(day, lots, accounts, bids, others);
    }

    /** Streams every bid, so that any error shows before a cluster is started, and counts them. */
    public long check() {
        LongAdder rows = new LongAdder();
        MarketRows market = new MarketRows(lots);
        bids.forEach(bid -> {
            if (accounts.get(bid.account()).isGreedy()) {
                throw new IllegalArgumentException("a greedy account can have no rows");
            }
            market.check(bid);
            rows.increment();
        });
        return rows.sum();
    }

    public void write(Path dir) throws IOException {
        writeWithoutBids(dir);
        try (CsvWriter out = new CsvWriter(dir.resolve("bids.csv"), BID_COLUMNS)) {
            bids.forEach(bid -> out.row(
                    bid.atMs(),
                    accounts.get(bid.account()).name(),
                    lots.get(bid.lot()).name(),
                    bid.withdraws() ? null : bid.amount(),
                    bid.deposit(),
                    bid.flaw(),
                    bid.line() == BidRow.OWN_LINE ? null : bid.line(),
                    bid.quantity() == 0 ? null : bid.quantity(),
                    bid.set()));
        }
    }

    /** Writes a small folder whose readers make the bids from the day's recipe. */
    public void writeWithoutBids(Path dir) throws IOException {
        Files.createDirectories(dir);
        Files.deleteIfExists(dir.resolve("bids.csv"));
        JsonFiles.write(dir.resolve("day.json"), day);
        CsvWriter.write(
                dir.resolve("lots.csv"),
                LOT_COLUMNS,
                lots,
                (lot, out) -> out.row(
                        lot.name(),
                        lot.reserve(),
                        lot.isDivisible() ? lot.quantity() : null,
                        lot.isDivisible() ? lot.minutes() : null));
        CsvWriter.write(
                dir.resolve("accounts.csv"),
                ACCOUNT_COLUMNS,
                accounts,
                (account, out) -> out.row(
                        account.name(),
                        account.funds(),
                        account.isGreedy() ? account.greedyBids() : null,
                        account.isGreedy() ? account.greedyFromMs() : null,
                        account.trader()));
        Fault.write(dir.resolve("faults.csv"), faults);
    }

    static int millis(CsvReader.Row row, String column) {
        long ms = row.whole(column);
        if (ms < -Day.MAX_SPAN_MS || ms > Day.MAX_SPAN_MS) {
            throw row.wrong(column, "at most a day, in milliseconds");
        }
        return (int) ms;
    }

    private static int count(CsvReader.Row row, String column, int ifEmpty, int most) {
        if (row.wholeOr(column, 1) < 1 || row.wholeOr(column, 1) > most) {
            throw row.wrong(column, "from 1 to " + most);
        }
        return (int) row.wholeOr(column, ifEmpty);
    }

    private static String define(CsvReader.Row row, String column, Map<String, Integer> index) {
        String name = row.name(column);
        if (index.putIfAbsent(name, index.size()) != null) {
            throw new IllegalArgumentException(column + " " + name + " is listed twice");
        }
        return name;
    }

    private static final class BidParser implements Consumer<CsvReader.Row> {
        private final Map<String, Integer> accounts;
        private final Map<String, Integer> lots;
        private final Consumer<BidRow> each;
        private int lastAtMs = Integer.MIN_VALUE;
        private boolean seenOrdinary;

        BidParser(Map<String, Integer> accounts, Map<String, Integer> lots, Consumer<BidRow> each) {
            this.accounts = accounts;
            this.lots = lots;
            this.each = each;
        }

        @Override
        public void accept(CsvReader.Row row) {
            for (String retired : List.of("replaces", "withdraws")) {
                if (!row.text(retired).isEmpty()) {
                    throw row.wrong(retired, "empty. Give the rows of one bid the same number in a column named line");
                }
            }
            boolean hasLine = !row.text("line").isEmpty();
            if (hasLine && row.whole("line") < 1) {
                throw row.wrong("line", "a number from 1");
            }
            boolean withdraws = hasLine && row.text("amount").isEmpty();
            BidRow bid = new BidRow(
                    row.number(),
                    millis(row, "at_ms"),
                    find(row, "account", accounts),
                    find(row, "lot", lots),
                    withdraws ? BidRow.WITHDRAWN : row.cents("amount"),
                    withdraws ? 0 : row.cents("deposit"),
                    row.word("flaw", FLAWS),
                    row.wholeOr("line", BidRow.OWN_LINE),
                    withdraws ? 0 : count(row, "quantity", 0, Product.MAX_MW),
                    row.text("set").intern());
            if (bid.atMs() < lastAtMs) {
                throw new IllegalArgumentException("rows must be sorted by at_ms");
            }
            if (bid.flaw() == Flaw.COPIED && !seenOrdinary) {
                throw new IllegalArgumentException("a copied row needs an earlier ordinary row");
            }
            if (withdraws && (bid.flaw() == Flaw.COPIED || bid.flaw() == Flaw.UNOPENABLE)) {
                throw row.wrong("flaw", "empty, resend or bad_signature in a withdrawal, which has no ciphertext");
            }
            lastAtMs = bid.atMs();
            seenOrdinary |= bid.ordinary() && !withdraws;
            each.accept(bid);
        }

        private static int find(CsvReader.Row row, String column, Map<String, Integer> index) {
            Integer position = index.get(row.text(column));
            if (position == null) {
                throw row.wrong(column, "listed in " + column + "s.csv");
            }
            return position;
        }
    }
}
