package gavel.record;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import gavel.protocol.file.Json;
import gavel.record.Checker.Promise;
import gavel.record.Recording.Account;
import gavel.record.Recording.Call;
import gavel.record.Recording.Lot;
import gavel.record.Recording.Receipt;
import gavel.record.Recording.Row;
import gavel.record.Recording.Told;
import gavel.record.Recording.Verb;
import gavel.record.Recording.Word;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckerTest {
    private static final Word SWEEP = Word.withdrawal("", 0).answered(Told.UNCONFIRMED);

    /** Ann's unconfirmed book has replaced her bid, and wins a tie with Bob. Eve is suspended. */
    private static final Recording SOUND = new Recording(
            List.of(new Lot("north", 10, 0), new Lot("DE", 10, 100)),
            List.of(
                    call(
                            "ann",
                            Verb.PLACE,
                            -90,
                            List.of(new Receipt("a", 101, -88, true)),
                            new Word("north", 1, 40, 0, 101, Told.DONE)),
                    call("ann", Verb.LIST, -80, List.of(new Receipt("a", 101, -88, true))),
                    call(
                            "ann",
                            Verb.SET,
                            -70,
                            List.of(),
                            new Word("north", 2, 50, 0, 102, Told.UNCONFIRMED),
                            new Word("DE", 1, 31, 70, 103, Told.UNCONFIRMED),
                            SWEEP),
                    call(
                            "bob",
                            Verb.PLACE,
                            -60,
                            List.of(),
                            new Word("north", 1, 50, 0, 104, Told.DONE),
                            new Word("DE", 1, 21, 50, 105, Told.DONE)),
                    call("bob", Verb.WITHDRAW, -50, List.of(), Word.withdrawal("north", 0)),
                    call("eve", Verb.PLACE, -40, List.of(), new Word("north", 1, 90, 0, 106, Told.DONE))),
            Map.of("eve", -30L),
            0,
            500,
            List.of(Map.of("north", 50L, "DE", 21L)),
            List.of(
                    new Row("ann", "north", "a", 40, 0, 101, -88, "1", "withdrawn", 0),
                    new Row("ann", "north", "b", 50, 0, 102, -68, "2", "won", 0),
                    new Row("ann", "DE", "c", 31, 70, 103, -68, "3", "won", 70),
                    new Row("bob", "north", "d", 50, 0, 104, -58, "4", "lost", 0),
                    new Row("bob", "DE", "e", 21, 50, 105, -58, "5", "won", 30),
                    new Row("eve", "north", "f", 0, 0, 106, -38, "6", "suspended", 0)),
            List.of(
                    new Account("ann", 1000, 582, 0, 418),
                    new Account("bob", 1000, 842, 0, 158),
                    new Account("eve", 1000, 1000, 0, 0)),
            0);

    @Test
    void aSoundRecordPasses() {
        assertThat(Checker.check(SOUND)).isEmpty();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            a receipt with no row,           /rows/0/slot,           z,            SAVED_ONCE
            a confirmed bid with no row,     /rows/3/deposit,        0,            SAVED_ONCE
            a slot with two rows,            /rows/2/slot,           b,            SAVED_ONCE
            a rank behind the receipt's,     /rows/0/stampUs,        -87,          SAVED_ONCE
            another amount,                  /rows/3/amount,         49,           AS_SENT
            a bid that nobody gave,          /rows/3/deposit,        999,          AS_SENT
            a refused bid counts,            /calls/0/words/0/told,  refused,      REFUSED_NEVER_COUNTS
            an unsent bid has a row,         /calls/5/words/0/told,  nothing_sent, REFUSED_NEVER_COUNTS
            a bid outlives a book,           /rows/0/status,         lost,         LATEST_STANDS
            a bid outlives its withdrawal,   /calls/4/words/0/told,  done,         LATEST_STANDS
            a bid ends unasked,              /rows/4/status,         withdrawn,    LATEST_STANDS
            an overridden bid stands,        /calls/3/words/0/told,  overridden,   LATEST_STANDS
            a list lacks a bid,              /calls/1/receipts/0/stands, false,    LISTS_ARE_TRUE
            half a book,                     /rows/2/status,         incomplete,   BOOKS_ARE_WHOLE
            a stamp at the close,            /rows/4/stampUs,        0,            NOTHING_LATE
            a bid given after the close,     /calls/3/beganUs,       1,            NOTHING_LATE
            a later bid ranks first,         /rows/3/order,          0,            RANKS_FOLLOW_TIME
            a suspended bid competes,        /rows/5/status,         lost,         SUSPENSION
            a suspended bid is opened,       /rows/5/amount,         90,           SUSPENSION
            a bid after a suspension,        /suspendedUs/eve,       -45,          SUSPENSION
            a tie goes to the later bid,     /rows/1/order,          9,            WINNERS
            too many megawatts,              /rows/4/filled,         31,           WINNERS
            another price,                   /results/0/DE,          31,           WINNERS
            a charge rounded down,           /accounts/1/charged,    157,          MONEY
            a deposit still held,            /accounts/2/held,       106,          MONEY
            a funded bid is dropped,         /rows/3/status,         unfunded,     MONEY
            a slow result,                   /resultUs,              30000001,     RESULTS_IN_TIME
            a result without a quorum,       /quorumUs,              501,          RESULTS_IN_TIME
            a failed audit,                  /auditExit,             1,            AUDIT
            a client crashes,                /calls/4/told,          crashed,      NO_CRASH
            """, quoteCharacter = '"')
    void aDoctoredRecordFails(String what, String field, String value, Promise broken) {
        JsonNode tree = Json.mapper().valueToTree(SOUND);
        JsonPointer pointer = JsonPointer.compile(field);
        ((ObjectNode) tree.at(pointer.head())).put(pointer.last().getMatchingProperty(), value);

        assertThat(Checker.check(Json.decode(Recording.class, tree)))
                .as(what)
                .extracting(Checker.Breach::promise)
                .contains(broken);
    }

    /** Ann puts one line at -9 s and at -5 s, and the first bid stands. */
    @ParameterizedTest(name = "{0}")
    @CsvSource(textBlock = """
            given before the time in the answer,  there, DONE,        -7000000,  false
            given within a second of that time,   there, DONE,        -8500000,  true
            an answer with too early a time,      there, DONE,        -20000000, false
            an unconfirmed put promises no time,  there, UNCONFIRMED, -7000000,  true
            one folder keeps its order,           here,  UNCONFIRMED, -20000000, false
            """)
    void anEarlierPutStandsOnlyWithinTheMargins(String what, String machine, Told told, long beforeUs, boolean sound) {
        List<Word> first = List.of(new Word("north", 1, 40, 0, 101, Told.DONE));
        List<Word> second = List.of(new Word("north", 1, 30, 0, 102, told));
        Recording day = new Recording(
                List.of(new Lot("north", 10, 0)),
                List.of(
                        new Call(
                                "ann",
                                "here",
                                Verb.PUT,
                                -9_000_000,
                                -8_999_000,
                                -9_000_000,
                                first,
                                Told.DONE,
                                List.of(),
                                ""),
                        new Call(
                                "ann",
                                machine,
                                Verb.PUT,
                                -5_000_000,
                                -4_999_000,
                                beforeUs,
                                second,
                                told,
                                List.of(),
                                "")),
                Map.of(),
                0,
                500,
                List.of(Map.of("north", 40L)),
                List.of(
                        new Row("ann", "north", "a", 40, 0, 101, -8_999_500, "1", "won", 0),
                        new Row("ann", "north", "b", 30, 0, 102, -4_999_500, "2", "withdrawn", 0)),
                List.of(new Account("ann", 1000, 960, 0, 40)),
                0);

        assertThat(Checker.check(day))
                .as(what)
                .extracting(Checker.Breach::promise)
                .isEqualTo(sound ? List.of() : List.of(Promise.LATEST_STANDS));
    }

    private static Call call(String account, Verb verb, long beganUs, List<Receipt> receipts, Word... words) {
        return new Call(account, account, verb, beganUs, beganUs + 5, beganUs, List.of(words), Told.DONE, receipts, "");
    }
}
