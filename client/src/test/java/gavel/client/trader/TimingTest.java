package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.ScriptedCluster;
import gavel.client.clock.Moment;
import gavel.client.clock.TimeBounds;
import gavel.client.clock.Times;
import gavel.client.trader.Timing.Order;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.Revision;
import gavel.protocol.bid.Sealer;
import gavel.wire.Digest;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each request is given at second 0 of the validators' time. */
class TimingTest {

    private static final long START_NS = Times.toNs(Instant.parse("2027-03-01T09:00:00Z"));
    private static final Moment GIVEN = moment(0);
    private static final long NUMBER = 7;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Cluster cluster;

    TimingTest() throws Exception {
        try (ScriptedCluster scripted = new ScriptedCluster()) {
            cluster = scripted.cluster;
        }
    }

    @Test
    void aReadingFromBeforeTheRequestDatesNothing() {
        assertThatThrownBy(
                        () -> new Timing(arrival(Duration.ZERO), GIVEN, List.of(reading(-1, -1)), Stream::empty, true))
                .isInstanceOf(NoSuchElementException.class);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.9, 1, 1.1})
    void afterALongWaitItsDateIsNotBeforeItsStartAndNoLaterWordPassesForEarlier(double stopwatchRate) {
        Timing timing = waited(reading(600 * stopwatchRate, 600));

        assertThat(timing.revision().value())
                .isBetween(date(0).value(), date(600).value());
        for (double later : List.of(0.2, 30.0, 130.0, 599.0)) {
            assertThat(timing.orderOf(elsewhere(later))).as("%s s", later).isNotEqualTo(Order.EARLIER);
        }
    }

    @Test
    void aReadFromBeforeTheWaitShowsThatWhatItSawIsEarlier() {
        assertThat(waited(reading(600, 600)).orderOf(elsewhere(-5))).isEqualTo(Order.UNKNOWN);
        assertThat(waited(reading(600, 600), reading(-3, -3)).orderOf(elsewhere(-5)))
                .isEqualTo(Order.EARLIER);
    }

    @Test
    void theFoldersOwnWordsGoByTheirNumbersWhateverTheirDatesAndClocks() {
        Timing timing = waited(reading(600, 600));
        Moment lastBoot = new Moment(timeNs(-30), moment(9_000).stopwatchNs());
        Moment byAFastClock = new Moment(timeNs(3_600), moment(-30).stopwatchNs());

        for (Moment given : List.of(moment(-1), lastBoot, byAFastClock)) {
            assertThat(timing.orderOf(word(66, numbered(NUMBER - 1, given)))).isEqualTo(Order.EARLIER);
            assertThat(timing.orderOf(word(-30, numbered(NUMBER + 1, given)))).isEqualTo(Order.LATER);
        }
    }

    @Test
    void oneThatTheFolderNumberedWhileThisWasOnItsWayIsLater() {
        assertThat(waited(reading(600, 600)).orderOf(word(1, numbered(NUMBER - 1, moment(1)))))
                .isEqualTo(Order.LATER);
    }

    @ParameterizedTest
    @ValueSource(ints = {6, 60, 600})
    void aClockThatWasRightBeforeAndAfterAWaitKeepsTheStart(int seconds) {
        Timing timing = waited(reading(seconds, seconds), reading(-900, -900));

        assertThat(timing.revision()).isEqualTo(date(0));
        assertThat(timing.orderOf(elsewhere(-0.2))).isEqualTo(Order.EARLIER);
        assertThat(timing.orderOf(elsewhere(0.2))).isEqualTo(Order.LATER);
    }

    @Test
    void oneThatWasSlewedRightDuringTheWaitDoesNot() {
        // It was 5 s behind when the request came, at second 5 of the validators'.
        Timing timing = waited(reading(60, 60), reading(-1, 4));

        assertThat(timing.revision().value()).isGreaterThanOrEqualTo(date(5).value());
    }

    @ParameterizedTest
    @CsvSource({"-1,EARLIER", "30,UNKNOWN"})
    void whatWasSaidWhileTheMachineSleptMayBeLater(double second, Order order) {
        Moment awake = new Moment(moment(60).wallNs(), GIVEN.stopwatchNs());
        Timing timing = waited(new TimeBounds(awake, timeNs(60), timeNs(60)));

        assertThat(timing.orderOf(elsewhere(second))).isEqualTo(order);
        assertThat(timing.wasUnsure()).isEqualTo(order == Order.UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"-11,EARLIER", "-5,UNKNOWN"})
    void soMayWhatWasSaidWhileItLayInASocket(double second, Order order) {
        Timing timing = new Timing(
                arrival(Duration.ofSeconds(10)), GIVEN, List.of(reading(0, 0)), () -> Stream.of(reading(-1, -1)), true);

        assertThat(timing.orderOf(elsewhere(second))).isEqualTo(order);
    }

    @Test
    void aWordThatIsAheadOfAnEarlyDateIsNotTakenForAWrongClocks() {
        assertThat(waited(reading(0, 0)).orderOf(elsewhere(5))).isEqualTo(Order.LATER);
    }

    @Test
    void aDateThatHasNotComeYetCannotKeepARequestOut() {
        assertThat(waited(reading(1, 1)).orderOf(elsewhere(86_400))).isEqualTo(Order.EARLIER);
    }

    private static Arrival arrival(Duration heldUp) {
        return new Arrival(Optional.empty(), NUMBER, GIVEN, heldUp, null);
    }

    private static Origin numbered(long number, Moment given) {
        return new Origin(given, Optional.of(number), Optional.empty());
    }

    private static Timing waited(TimeBounds reading, TimeBounds... foldersReads) {
        return new Timing(arrival(Duration.ZERO), reading.at(), List.of(reading), () -> Stream.of(foldersReads), true);
    }

    private static TimeBounds reading(double bySecondOfTheMachine, double second) {
        return new TimeBounds(moment(bySecondOfTheMachine), timeNs(second), timeNs(second));
    }

    private Word elsewhere(double second) {
        return word(second, Origin.ELSEWHERE);
    }

    private Word word(double second, Origin origin) {
        Sealer.Bidder bidder = new Sealer.Bidder(SigningKey.generate(RANDOM), 0);
        Entries entry = new Sealer(cluster, Digest.ZERO)
                .seal(List.of(Sealer.Value.withdrawal(bidder, 0, Line.FIRST, date(second), Entries.NO_MARK)), RANDOM);
        return new Words(Digest.ZERO, () -> 0).add(new Fact.Sealed(entry, "north", Optional.empty(), "", origin));
    }

    private static Revision date(double second) {
        return Revision.at(timeNs(second));
    }

    private static Moment moment(double second) {
        return new Moment(
                timeNs(second), timeNs(second) - START_NS + Duration.ofDays(1).toNanos());
    }

    private static long timeNs(double second) {
        return START_NS + Math.round(second * 1e9);
    }
}
