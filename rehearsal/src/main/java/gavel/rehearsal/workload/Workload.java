package gavel.rehearsal.workload;

import gavel.rehearsal.files.BadFileException;
import gavel.rehearsal.files.CsvReader;
import gavel.rehearsal.files.CsvWriter;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.files.Words;
import gavel.rehearsal.workload.BidRow.Flaw;
import gavel.rehearsal.workload.BidRow.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One auction day. The bids are streamed, because a large day's do not fit in a small machine. */
public record Workload(Day day, List<LotRow> lots, List<AccountRow> accounts, Bids bids, List<Fault> faults) {
    private static final List<String> LOT_COLUMNS = List.of("lot", "reserve");
    private static final List<String> ACCOUNT_COLUMNS = List.of("account", "funds", "greedy_bids", "greedy_from_ms");
    private static final List<String> BID_COLUMNS =
            List.of("at_ms", "account", "lot", "amount", "deposit", "flaw", "replaces", "withdraws");
    private static final Words<Flaw> FLAWS = new Words<>(Flaw.class);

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
                LOT_COLUMNS,
                row -> new LotRow(define(row, "lot", lotIndex), row.cents("reserve")));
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
                        row.text("greedy_from_ms").isEmpty() ? 0 : millis(row, "greedy_from_ms")));
        Path file = dir.resolve("bids.csv");
        Recipe recipe = day.recipe();
        Bids bids = recipe != null && !Files.exists(file)
                ? new StandardDay(recipe)
                : each ->
                        CsvReader.forEach(file, BID_COLUMNS.subList(0, 5), new BidParser(accountIndex, lotIndex, each));
        return new Workload(day, lots, accounts, bids, Fault.read(dir.resolve("faults.csv"), day.validators()));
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
        return new Workload(day, lots, accounts, bids, all);
    }

    /** Streams every bid, so that any error shows before a cluster is started, and counts them. */
    public long check() {
        IntStream.Builder accountOfRow = IntStream.builder().add(-1);
        List<BidRow> amendments = bids.where(bid -> {
            if (accounts.get(bid.account()).isGreedy()) {
                throw new IllegalArgumentException("a greedy account can have no rows");
            }
            accountOfRow.add(bid.kind() == Kind.WITHDRAW ? -1 : bid.account());
            return bid.kind() != Kind.BID;
        });
        int[] owners = accountOfRow.build().toArray();
        for (BidRow bid : amendments) {
            if (owners[bid.target()] != bid.account()) {
                throw new IllegalArgumentException(
                        "bids.csv: row " + bid.row() + " must name a bid of its own account");
            }
        }
        return owners.length - 1L;
    }

    public void write(Path dir) throws IOException {
        writeWithoutBids(dir);
        try (CsvWriter out = new CsvWriter(dir.resolve("bids.csv"), BID_COLUMNS)) {
            bids.forEach(bid -> out.row(
                    bid.atMs(),
                    accounts.get(bid.account()).name(),
                    lots.get(bid.lot()).name(),
                    bid.amount(),
                    bid.deposit(),
                    bid.flaw(),
                    bid.kind() == Kind.REPLACE ? bid.target() : null,
                    bid.kind() == Kind.WITHDRAW ? bid.target() : null));
        }
    }

    /** Writes a small folder whose readers make the bids from the day's recipe. */
    public void writeWithoutBids(Path dir) throws IOException {
        Files.createDirectories(dir);
        Files.deleteIfExists(dir.resolve("bids.csv"));
        JsonFiles.write(dir.resolve("day.json"), day);
        CsvWriter.write(dir.resolve("lots.csv"), LOT_COLUMNS, lots, (lot, out) -> out.row(lot.name(), lot.reserve()));
        CsvWriter.write(
                dir.resolve("accounts.csv"),
                ACCOUNT_COLUMNS,
                accounts,
                (account, out) -> out.row(
                        account.name(),
                        account.funds(),
                        account.isGreedy() ? account.greedyBids() : null,
                        account.isGreedy() ? account.greedyFromMs() : null));
        Fault.write(dir.resolve("faults.csv"), faults);
    }

    static int millis(CsvReader.Row row, String column) {
        long ms = row.whole(column);
        if (ms < -Day.MAX_SPAN_MS || ms > Day.MAX_SPAN_MS) {
            throw row.wrong(column, "at most a day, in milliseconds");
        }
        return (int) ms;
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

        /** For each row that changes a bid, the row that placed it. */
        private final Map<Integer, Integer> originals = new HashMap<>();

        BidParser(Map<String, Integer> accounts, Map<String, Integer> lots, Consumer<BidRow> each) {
            this.accounts = accounts;
            this.lots = lots;
            this.each = each;
        }

        @Override
        public void accept(CsvReader.Row row) {
            long replaces = earlierRow(row, "replaces");
            long withdraws = earlierRow(row, "withdraws");
            if (replaces != 0 && withdraws != 0) {
                throw new IllegalArgumentException("a row cannot both replace and withdraw");
            }
            int named = (int) (replaces + withdraws);
            BidRow bid = new BidRow(
                    row.number(),
                    millis(row, "at_ms"),
                    find(row, "account", accounts),
                    find(row, "lot", lots),
                    withdraws != 0 ? 0 : row.cents("amount"),
                    withdraws != 0 ? 0 : row.cents("deposit"),
                    row.word("flaw", FLAWS),
                    replaces != 0 ? Kind.REPLACE : withdraws != 0 ? Kind.WITHDRAW : Kind.BID,
                    originals.getOrDefault(named, named));
            if (bid.atMs() < lastAtMs) {
                throw new IllegalArgumentException("rows must be sorted by at_ms");
            }
            if (bid.flaw() == Flaw.COPIED && !seenOrdinary) {
                throw new IllegalArgumentException("a copied row needs an earlier ordinary row");
            }
            if (bid.kind() != Kind.BID && !bid.ordinary()) {
                throw row.wrong("flaw", "empty or resend in a row that replaces or withdraws");
            }
            if (bid.kind() != Kind.BID) {
                originals.put(bid.row(), bid.target());
            }
            lastAtMs = bid.atMs();
            seenOrdinary |= bid.ordinary() && bid.kind() != Kind.WITHDRAW;
            each.accept(bid);
        }

        private static long earlierRow(CsvReader.Row row, String column) {
            if (!row.text(column).isEmpty() && (row.whole(column) < 1 || row.whole(column) >= row.number())) {
                throw row.wrong(column, "the number of an earlier row");
            }
            return row.wholeOr(column, 0);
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
