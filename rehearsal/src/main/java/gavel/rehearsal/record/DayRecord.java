package gavel.rehearsal.record;

import gavel.rehearsal.files.CsvReader;
import gavel.rehearsal.files.CsvWriter;
import gavel.rehearsal.files.JsonFiles;
import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.record.HistoryRow.Answer;
import gavel.rehearsal.record.ResultRow.Outcome;
import gavel.rehearsal.record.ResultRow.Sale;
import gavel.rehearsal.record.RevealedRow.Status;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The record of a day, or of one slice of its accounts. Only real traders have awards and an effort. */
public record DayRecord(
        List<HistoryRow> history,
        List<RevealedRow> revealed,
        List<ResultRow> results,
        List<BalanceRow> balances,
        List<AwardRow> awards,
        @Nullable Effort effort) {
    private static final List<String> HISTORY =
            List.of("row", "slot", "sent_us", "answered_us", "answer", "reason", "stamp_us", "order");
    private static final List<String> REVEALED =
            List.of("lot", "slot", "account", "amount", "deposit", "stamp_us", "order", "status", "quantity", "filled");
    private static final List<String> RESULTS =
            List.of("validator", "lot", "seen_us", "outcome", "slot", "account", "price", "asked", "sold");
    private static final List<String> BALANCES = List.of("account", "free", "held", "charged");
    private static final List<String> AWARDS = List.of("account", "seen_us", "charge", "slots");
    private static final Spellings<Answer> ANSWERS = new Spellings<>(Answer.class);
    private static final Spellings<Status> STATUSES = new Spellings<>(Status.class);
    private static final Spellings<Outcome> OUTCOMES = new Spellings<>(Outcome.class);

    public static DayRecord read(Path dir) {
        return new DayRecord(
                CsvReader.list(dir.resolve("history.csv"), HISTORY, DayRecord::historyRow),
                CsvReader.list(dir.resolve("revealed.csv"), REVEALED.subList(0, 8), DayRecord::revealedRow),
                CsvReader.list(dir.resolve("results.csv"), RESULTS.subList(0, 7), DayRecord::resultRow),
                CsvReader.list(
                        dir.resolve("balances.csv"),
                        BALANCES,
                        row -> new BalanceRow(
                                row.text("account"), row.whole("free"), row.whole("held"), row.whole("charged"))),
                Files.exists(dir.resolve("awards.csv"))
                        ? CsvReader.list(dir.resolve("awards.csv"), AWARDS, DayRecord::awardRow)
                        : List.of(),
                Files.exists(dir.resolve("effort.json"))
                        ? JsonFiles.read(dir.resolve("effort.json"), Effort.class)
                        : null);
    }

    public void write(Path dir) throws IOException {
        Files.createDirectories(dir);
        CsvWriter.write(
                dir.resolve("history.csv"),
                HISTORY,
                history,
                (row, out) -> out.row(
                        row.row(),
                        row.slot(),
                        row.sentUs(),
                        row.answer() == Answer.UNKNOWN ? null : row.answeredUs(),
                        row.answer(),
                        row.reason(),
                        row.hasReceipt() ? row.stampUs() : null,
                        row.order()));
        CsvWriter.write(
                dir.resolve("revealed.csv"),
                REVEALED,
                revealed,
                (row, out) -> out.row(
                        row.lot(),
                        row.slot(),
                        row.account(),
                        row.amount() == RevealedRow.UNOPENED ? null : row.amount(),
                        row.deposit(),
                        row.stampUs(),
                        row.order(),
                        row.status(),
                        row.quantity() == 0 ? null : row.quantity(),
                        row.filled() == RevealedRow.WHOLE ? null : row.filled()));
        CsvWriter.write(dir.resolve("results.csv"), RESULTS, results, (row, out) -> {
            Sale sale = row.sale();
            Long seenUs = row.outcome() == Outcome.SEALED ? null : row.seenUs();
            ResultRow.Megawatts mw = row.megawatts();
            if (mw != null) {
                out.row(
                        row.validator(),
                        row.lot(),
                        seenUs,
                        row.outcome(),
                        "",
                        "",
                        mw.sold() == 0 ? null : mw.price(),
                        mw.asked(),
                        mw.sold());
            } else if (sale == null) {
                out.row(row.validator(), row.lot(), seenUs, row.outcome(), "", "", "", "", "");
            } else {
                out.row(
                        row.validator(),
                        row.lot(),
                        seenUs,
                        row.outcome(),
                        sale.slot(),
                        sale.account(),
                        sale.price(),
                        "",
                        "");
            }
        });
        CsvWriter.write(
                dir.resolve("balances.csv"),
                BALANCES,
                balances,
                (row, out) -> out.row(row.account(), row.free(), row.held(), row.charged()));
        CsvWriter.write(
                dir.resolve("awards.csv"),
                AWARDS,
                awards,
                (row, out) -> out.row(
                        row.account(),
                        row.seenUs(),
                        row.charge(),
                        row.slots().stream().map(Digest::toString).collect(Collectors.joining(" "))));
        Files.deleteIfExists(dir.resolve("effort.json"));
        if (effort != null) {
            JsonFiles.write(dir.resolve("effort.json"), effort);
        }
    }

    private static AwardRow awardRow(CsvReader.Row row) {
        return new AwardRow(
                row.text("account"),
                row.whole("seen_us"),
                row.whole("charge"),
                Stream.of(row.text("slots").split(" "))
                        .filter(slot -> !slot.isEmpty())
                        .map(Digest::fromHex)
                        .toList());
    }

    private static HistoryRow historyRow(CsvReader.Row row) {
        return new HistoryRow(
                (int) row.whole("row"),
                Digest.fromHex(row.text("slot")),
                row.whole("sent_us"),
                row.wholeOr("answered_us", 0),
                row.word("answer", ANSWERS),
                row.text("reason").intern(),
                row.wholeOr("stamp_us", 0),
                row.text("order"));
    }

    private static RevealedRow revealedRow(CsvReader.Row row) {
        return new RevealedRow(
                row.text("lot").intern(),
                Digest.fromHex(row.text("slot")),
                row.text("account").intern(),
                row.wholeOr("amount", RevealedRow.UNOPENED),
                row.whole("deposit"),
                row.whole("stamp_us"),
                row.text("order"),
                row.word("status", STATUSES),
                (int) row.wholeOr("quantity", 0),
                (int) row.wholeOr("filled", RevealedRow.WHOLE));
    }

    private static ResultRow resultRow(CsvReader.Row row) {
        if (!row.text("asked").isEmpty()) {
            return ResultRow.cleared(
                    (int) row.whole("validator"),
                    row.text("lot"),
                    row.whole("seen_us"),
                    new ResultRow.Megawatts(row.whole("asked"), row.whole("sold"), row.wholeOr("price", 0)));
        }
        Outcome outcome = row.word("outcome", OUTCOMES);
        Sale sale = outcome == Outcome.SOLD
                ? new Sale(Digest.fromHex(row.text("slot")), row.text("account"), row.cents("price"))
                : null;
        return new ResultRow((int) row.whole("validator"), row.text("lot"), row.wholeOr("seen_us", 0), outcome, sale);
    }
}
