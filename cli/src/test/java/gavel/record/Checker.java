package gavel.record;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import gavel.record.Recording.Account;
import gavel.record.Recording.Call;
import gavel.record.Recording.Lot;
import gavel.record.Recording.Receipt;
import gavel.record.Recording.Row;
import gavel.record.Recording.Told;
import gavel.record.Recording.Verb;
import gavel.record.Recording.Word;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Holds a recording to the manual. It uses none of the product's code. */
final class Checker {
    enum Promise {
        SAVED_ONCE,
        AS_SENT,
        REFUSED_NEVER_COUNTS,
        LATEST_STANDS,
        LISTS_ARE_TRUE,
        BOOKS_ARE_WHOLE,
        NOTHING_LATE,
        RANKS_FOLLOW_TIME,
        SUSPENSION,
        WINNERS,
        MONEY,
        RESULTS_IN_TIME,
        AUDIT,
        NO_CRASH
    }

    record Breach(Promise promise, List<Object> evidence) {}

    private record Given(Call call, Word word) {}

    private static final long SECOND_US = 1_000_000;

    private final Recording day;
    private final List<Row> ranked;
    private final Map<String, List<Row>> bySlot;
    private final Map<Long, List<Row>> byDeposit;
    private final Map<Long, Given> bids = new HashMap<>();
    private final Map<String, Long> charges = new HashMap<>();
    private final List<Breach> breaches = new ArrayList<>();

    private Checker(Recording day) {
        this.day = day;
        ranked = day.rows().stream().sorted(comparing(Row::order)).toList();
        bySlot = ranked.stream().collect(groupingBy(Row::slot));
        byDeposit = ranked.stream().filter(row -> row.deposit() > 0).collect(groupingBy(Row::deposit));
        day.calls().forEach(call -> bidsOf(call).forEach(bid -> bids.put(bid.deposit(), new Given(call, bid))));
    }

    static List<Breach> check(Recording day) {
        Checker checker = new Checker(day);
        checker.checkRows();
        day.calls().forEach(checker::checkCall);
        day.lots().forEach(checker::checkLot);
        day.accounts().forEach(checker::checkAccount);
        long waitUs = day.resultUs() - day.quorumUs();
        checker.require(waitUs > 0 && waitUs <= 30_000_000, Promise.RESULTS_IN_TIME, waitUs);
        checker.require(day.auditExit() == 0, Promise.AUDIT, day.auditExit());
        return checker.breaches;
    }

    private void checkRows() {
        long latestStartUs = Long.MIN_VALUE;
        for (Row row : ranked) {
            boolean barred = day.suspendedUs().containsKey(row.account());
            require(bySlot.get(row.slot()).size() == 1, Promise.SAVED_ONCE, row);
            require(row.stampUs() < 0, Promise.NOTHING_LATE, row);
            require(
                    barred == row.status().equals("suspended") && !(barred && row.amount() > 0),
                    Promise.SUSPENSION,
                    row);
            Given given = bids.get(row.deposit());
            if (given == null) {
                require(row.status().matches("applied|void|incomplete|suspended"), Promise.AS_SENT, row);
                continue;
            }
            Word word = given.word;
            boolean opened = row.counted() && row.amount() == word.amount() && row.mw() == word.mw();
            boolean sealed = row.amount() == 0 && (barred || (given.call.verb().isBook() && !row.counted()));
            boolean placed =
                    row.account().equals(given.call.account()) && row.lot().equals(word.lot());
            require(placed && (opened || sealed), Promise.AS_SENT, row, given);
            require(given.call.beganUs() < 0, Promise.NOTHING_LATE, row, given);
            require(
                    word.told() != Told.DONE || given.call.endedUs() > latestStartUs,
                    Promise.RANKS_FOLLOW_TIME,
                    row,
                    given);
            latestStartUs = Math.max(latestStartUs, given.call.beganUs());
        }
    }

    private void checkCall(Call call) {
        boolean barred = day.suspendedUs().containsKey(call.account());
        require(call.told() != Told.CRASHED, Promise.NO_CRASH, call);
        // The machine cannot have heard the time before the auction opened.
        long sinceOpeningUs = call.beganUs() - Schedule.OPENS_MS * 1000;
        long earlyUs = 3 * SECOND_US + (call.endedUs() - call.beganUs()) + sinceOpeningUs / 9;
        require(
                call.told() != Told.DONE || call.overridesBeforeUs() >= call.beganUs() - earlyUs,
                Promise.LATEST_STANDS,
                call);
        for (Receipt receipt : call.receipts()) {
            Given given = bids.get(receipt.deposit());
            // A book's row ranks from its commit, and so may rank later than its own receipt.
            boolean ofBook = given != null && given.call.verb().isBook();
            Predicate<Row> honours =
                    row -> row.deposit() == receipt.deposit() && (ofBook || row.stampUs() <= receipt.stampUs());
            require(
                    bySlot.getOrDefault(receipt.slot(), List.of()).stream().anyMatch(honours),
                    Promise.SAVED_ONCE,
                    receipt,
                    call);
        }
        for (Word bid : bidsOf(call).toList()) {
            List<Row> rows = byDeposit.getOrDefault(bid.deposit(), List.of());
            require(rows.size() <= 1, Promise.SAVED_ONCE, rows, call);
            switch (bid.told()) {
                case DONE -> {
                    require(barred ? !rows.isEmpty() : counted(bid), Promise.SAVED_ONCE, bid, call);
                    require(
                            !barred || call.beganUs() < day.suspendedUs().get(call.account()),
                            Promise.SUSPENSION,
                            call);
                }
                case OVERRIDDEN -> require(rows.stream().noneMatch(Row::stands), Promise.LATEST_STANDS, rows, call);
                case REFUSED -> require(!counted(bid), Promise.REFUSED_NEVER_COUNTS, rows, call);
                case NOTHING_SENT -> require(rows.isEmpty(), Promise.REFUSED_NEVER_COUNTS, rows, call);
                case UNCONFIRMED, CRASHED -> {}
            }
        }
        require(
                !call.verb().isBook()
                        || bidsOf(call).map(this::counted).distinct().count() <= 1,
                Promise.BOOKS_ARE_WHOLE,
                call);
    }

    private void checkAccount(Account account) {
        long due = charges.getOrDefault(account.name(), 0L);
        require(
                account.charged() == due && account.funds() == account.credited() - due && account.held() == 0,
                Promise.MONEY,
                account,
                due);
        List<Row> standing = ranked.stream()
                .filter(row -> row.account().equals(account.name()) && row.stands())
                .toList();
        long left = account.credited();
        for (Row row : standing) {
            require(row.competes() == (row.deposit() <= left), Promise.MONEY, row, left);
            left -= row.competes() ? row.deposit() : 0;
        }
        if (!day.suspendedUs().containsKey(account.name())) {
            checkLines(account.name(), standing.stream().map(Row::deposit).collect(toSet()));
        }
    }

    private void checkLines(String account, Set<Long> published) {
        List<Call> calls = day.calls().stream()
                .filter(call -> call.account().equals(account))
                .toList();
        List<List<Given>> lines = calls.stream()
                .flatMap(Checker::bidsOf)
                .map(bid -> Word.withdrawal(bid.lot(), bid.line()))
                .distinct()
                .map(line -> calls.stream()
                        .flatMap(call -> call.words().stream()
                                .filter(word -> word.reaches(line))
                                .limit(1)
                                .map(word -> new Given(call, word)))
                        .filter(this::mayHaveCounted)
                        .toList())
                .toList();
        for (List<Given> line : lines) {
            checkLine(line, published, this::hasCounted, _ -> true, Promise.LATEST_STANDS, account);
        }
        for (Call list : calls) {
            if (list.verb() == Verb.LIST && list.told() == Told.DONE) {
                Set<Long> shown = list.receipts().stream()
                        .filter(Receipt::stands)
                        .map(Receipt::deposit)
                        .collect(toSet());
                require(
                        list.beganUs() < day.resultUs() || shown.equals(published),
                        Promise.LISTS_ARE_TRUE,
                        list,
                        published);
                for (List<Given> line : lines) {
                    checkLine(
                            line,
                            shown,
                            given -> given.word.told() == Told.DONE && given.call.endedUs() < list.beganUs(),
                            given -> given.call.beganUs() < list.endedUs(),
                            Promise.LISTS_ARE_TRUE,
                            list);
                }
            }
        }
    }

    /** What stands on a line must come from a possible instruction that no certain one overrides. */
    private void checkLine(
            List<Given> line,
            Set<Long> standing,
            Predicate<Given> certain,
            Predicate<Given> possible,
            Promise promise,
            Object witness) {
        List<Given> stand = line.stream()
                .filter(given -> standing.contains(given.word.deposit()))
                .toList();
        List<Given> certainOnes = line.stream().filter(certain).toList();
        Predicate<Given> survives = given -> certainOnes.stream().noneMatch(other -> overrides(other, given.call));
        Stream<Given> sources =
                stand.isEmpty() ? line.stream().filter(given -> given.word.deposit() == 0) : stand.stream();
        certainOnes.stream()
                .max(comparingLong(given -> given.call.beganUs()))
                .ifPresent(last -> require(sources.anyMatch(possible.and(survives)), promise, witness, stand, last));
        require(stand.size() <= 1, promise, witness, stand);
    }

    /** Between folders, a direct instruction lasts a second at least, and holds to the time in its answer only if it is saved. */
    private static boolean overrides(Given later, Call earlier) {
        if (later.call.machine().equals(earlier.machine())) {
            return earlier.endedUs() < later.call.beganUs();
        }
        long endedUs =
                Math.max(earlier.endedUs(), earlier.beganUs() + (earlier.verb().isDirect() ? SECOND_US : 0));
        return (!later.call.verb().isDirect() || later.word.told() == Told.DONE)
                && endedUs < later.call.overridesBeforeUs();
    }

    /** A bid, or a book's sweep, has counted if the rows say so. A withdrawal's row does not name it. */
    private boolean hasCounted(Given given) {
        return given.word.deposit() > 0
                ? counted(given.word)
                : given.word.told() == Told.DONE || bidsOf(given.call).anyMatch(this::counted);
    }

    private boolean mayHaveCounted(Given given) {
        return given.word.deposit() > 0
                || hasCounted(given)
                || (bidsOf(given.call).findAny().isEmpty()
                        && !Set.of(Told.REFUSED, Told.NOTHING_SENT).contains(given.word.told()));
    }

    /** A whole lot is cleared as 1 MW that goes at its winner's own amount. */
    private void checkLot(Lot lot) {
        List<Row> dearestFirst = ranked.stream()
                .filter(row -> row.lot().equals(lot.name()) && row.competes())
                .sorted(comparingLong(Row::amount).reversed())
                .toList();
        Map<String, Long> won = new HashMap<>();
        int left = Math.max(1, lot.mw());
        long lowestFilled = 0;
        boolean scarce = lot.mw() == 0;
        for (Row row : dearestFirst) {
            int asked = row.amount() < lot.reserve() ? 0 : Math.max(1, row.mw());
            int filled = Math.min(left, asked);
            require(
                    row.status().equals("won") == (filled > 0) && (lot.mw() == 0 || row.filled() == filled),
                    Promise.WINNERS,
                    row,
                    filled);
            left -= filled;
            scarce |= filled < asked;
            lowestFilled = filled > 0 ? row.amount() : lowestFilled;
            won.merge(row.account(), (long) filled, Long::sum);
        }
        long price = scarce || lowestFilled == 0 ? lowestFilled : lot.reserve();
        day.results().forEach(result -> require(result.get(lot.name()) == price, Promise.WINNERS, lot, price, result));
        won.forEach((account, mw) -> charges.merge(
                account, lot.mw() == 0 ? price * mw : (price * mw * Recording.MINUTES + 30) / 60, Long::sum));
    }

    private boolean counted(Word bid) {
        return byDeposit.getOrDefault(bid.deposit(), List.of()).stream().anyMatch(Row::counted);
    }

    private static Stream<Word> bidsOf(Call call) {
        return call.words().stream().filter(word -> word.deposit() > 0);
    }

    private void require(boolean held, Promise promise, Object... evidence) {
        if (!held) {
            breaches.add(new Breach(promise, List.of(evidence)));
        }
    }
}
