package gavel.protocol.tally;

import static gavel.protocol.tally.MadeUpDay.NEW_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Money;
import gavel.protocol.bid.AccountLines;
import gavel.protocol.bid.Line;
import gavel.protocol.bid.LineRules;
import gavel.protocol.bid.Precedence;
import gavel.protocol.bid.Revision;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineRulesTest {
    private static final long[] FUNDS = {100, 10, 40, 25, 400, 3000};
    private static final long[] REVISIONS = {Revision.LEAST, Revision.LEAST + 1, (1L << 32) + 1, Revision.MOST};
    private static final int LOTS = 4;
    private static final int RIVAL = 4;
    private static final MadeUpDay DAY = new MadeUpDay(1, LOTS, FUNDS);

    private final SplittableRandom random = new SplittableRandom(5);

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void randomDaysReadAsTheNaiveModelSays(int shards) {
        MadeUpDay day = new MadeUpDay(shards, LOTS, FUNDS)
                .revoke(2)
                .revoke(3)
                .suspend(3)
                .suspend(4);
        Set<Status> seen = EnumSet.noneOf(Status.class);
        for (int seed = 0; seed < 400; seed++) {
            SplittableRandom dice = new SplittableRandom(seed);
            List<Entry> entries = randomEntries(dice, seed % 20 == 0 ? 300 : dice.nextInt(60));
            List<RevealedRow> rows =
                    day.checkedRows(entries, dice, cut -> new NaiveLines(cut, FUNDS, Set.of(2, 3), Set.of(3, 4)));
            rows.forEach(row -> seen.add(row.status()));
            for (int account = 0; account < FUNDS.length; account++) {
                assertThat(MadeUpDay.heldCents(rows, account))
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(FUNDS[account]);
            }
        }
        assertThat(seen).isEqualTo(EnumSet.range(Status.BAD_SIGNATURE, Status.SUSPENDED));
    }

    @Test
    void aClientWorksOutWhatTheTallyDoes() {
        for (int seed = 0; seed < 300; seed++) {
            SplittableRandom dice = new SplittableRandom(seed);
            List<Entry> cut = IntStream.range(0, 12)
                    .mapToObj(_ -> dice.nextInt(5) == 0
                            ? withdrawal(0, 1 + dice.nextInt(4), dice.nextInt(3))
                            : bid(0, 1 + dice.nextInt(4), dice.nextInt(3), 30 + 25 * dice.nextInt(2), dice.nextInt(2)))
                    .toList();
            AccountLines lines = new AccountLines(cut.stream()
                    .map(entry -> new AccountLines.Entry(
                            0,
                            Line.startOf(entry.replaces().orElseThrow()),
                            new Precedence(entry.revision(), entry.withdrawal(), entry.slot()),
                            entry.amount(),
                            entry.deposit()))
                    .toList());
            BitSet unfunded = lines.unfunded(new Money(FUNDS[0]));
            assertThat(unfunded.isEmpty()).isEqualTo(lines.standingDepositsCents() <= FUNDS[0]);
            List<RevealedRow> rows = DAY.rows(cut);
            for (int i = 0; i < cut.size(); i++) {
                Status status = rows.get(i).status();
                assertThat(lines.isTop(i)).isEqualTo(status != Status.WITHDRAWN && status != Status.VOID);
                assertThat(unfunded.get(i)).isEqualTo(status == Status.UNFUNDED);
                assertThat(Optional.of(lines.below(i))
                                .filter(below -> below != LineRules.NONE)
                                .map(below -> cut.get(below).slot()))
                        .isEqualTo(rows.get(i).replaces());
                if (status == Status.WON) {
                    assertThat(DAY.reveal(cut).tally().best(0).orElseThrow().rank())
                            .isEqualTo(rows.get(lines.tieEntry(i)).rank());
                }
            }
        }
    }

    @Test
    void theLatestWordStandsWhicheverArriveInWhateverOrder() {
        // Each deposit is the account's whole funds.
        List<Entry> sealed = List.of(
                bid(0, 1, 0, 100, 19),
                bid(0, 1, 1, 100, 15),
                withdrawal(0, 1, 2),
                bid(0, 1, 3, 100, 9),
                withdrawal(0, 1, 4));
        assertThat(MadeUpDay.arrivals(sealed).toList()).hasSize(325).allSatisfy(cut -> {
            Entry last = Collections.max(cut, Comparator.comparingInt(sealed::indexOf));
            assertThat(DAY.statuses(cut))
                    .isEqualTo(cut.stream()
                            .map(entry -> entry.equals(last)
                                    ? (entry.withdrawal() ? Status.APPLIED : Status.WON)
                                    : (entry.withdrawal() ? Status.VOID : Status.WITHDRAWN))
                            .toList());
        });
    }

    @Test
    void ofEqualRevisionsAWithdrawalStandsAndThenTheLowestSlot() {
        Entry low = onLine(0, new Digest(0, 1, 0, 0), Revision.LEAST, 50, 7, new Digest(1, 0, 0, 0));
        Entry high = onLine(0, new Digest(0, 1, 9, 9), Revision.LEAST, 50, 8, new Digest(-1, 0, 0, 0));
        assertThat(statuses(high, low)).containsExactly(Status.WITHDRAWN, Status.WON);
        assertThat(statuses(low, high)).containsExactly(Status.WON, Status.WITHDRAWN);
        assertThat(statuses(low, withdrawal(0, 1, 0), high))
                .containsExactly(Status.WITHDRAWN, Status.APPLIED, Status.WITHDRAWN);
    }

    @Test
    void aDatedChangeThatNamesAPlainBidsSlotOverridesIt() {
        Entry plain = new Entry(0, 0, 100, 19, Optional.empty(), 0, false, true, MadeUpDay.slot(random));
        Entry change = onLine(0, plain.slot(), Revision.LEAST, 100, 9, MadeUpDay.slot(random));
        assertThat(DAY.rows(List.of(change, plain)))
                .extracting(RevealedRow::replaces)
                .containsExactly(Optional.of(plain.slot()), Optional.empty());
        assertThat(statuses(change, plain)).containsExactly(Status.WON, Status.WITHDRAWN);
    }

    @Test
    void anOverriddenPriceDoesNotComeBackWhenItsSuccessorIsUnfunded() {
        assertThat(statuses(bid(0, 1, 0, 80, 50), bid(0, 1, 1, 101, 40)))
                .containsExactly(Status.WITHDRAWN, Status.UNFUNDED);
    }

    @Test
    void onlyStandingBidsTakeDepositsAndEachAtItsOwnRank() {
        assertThat(statuses(bid(0, 1, 0, 60, 9), bid(0, 2, 0, 60, 5), bid(0, 1, 1, 60, 9), bid(0, 3, 0, 40, 1)))
                .containsExactly(Status.WITHDRAWN, Status.WON, Status.UNFUNDED, Status.LOST);
    }

    @Test
    void aPriceThatIsSealedAgainKeepsItsRankInATie() {
        Entry first = bid(0, 1, 0, 60, 20);
        Entry rival = bid(RIVAL, 1, 0, 60, 20);
        assertThat(statuses(first, rival, bid(0, 1, 1, 60, 20), bid(0, 1, 2, 60, 20)))
                .endsWith(Status.WON);
        assertThat(statuses(first, rival, bid(0, 1, 1, 61, 20)))
                .as("with another deposit")
                .containsExactly(Status.WITHDRAWN, Status.WON, Status.LOST);
    }

    @Test
    void butOneThatWasOutRanksFromItsComeback() {
        Entry first = bid(0, 1, 0, 60, 20);
        Entry rival = bid(RIVAL, 1, 0, 60, 20);
        Entry back = bid(0, 1, 2, 60, 20);
        Entry again = bid(0, 1, 3, 60, 20);
        for (Entry out : List.of(withdrawal(0, 1, 1), bid(0, 1, 1, 60, 5), bid(0, 1, 1, 60, -1))) {
            assertThat(statuses(first, out, rival, back, again)).endsWith(Status.LOST);
            assertThat(statuses(first, out, back, rival, again)).endsWith(Status.WON);
        }
    }

    @Test
    void aForgeryNeitherOverridesNorBreaksARunNorDoesAnotherAccount() {
        Entry rival = bid(RIVAL, 2, 0, 60, 20);
        assertThat(statuses(
                        bid(0, 1, 0, 60, 20),
                        rival,
                        bid(0, 1, 1, 60, 5).copy(false),
                        bid(0, 1, 2, 60, 20),
                        withdrawal(0, 1, 3).copy(false),
                        withdrawal(RIVAL, 1, 4)))
                .containsExactly(
                        Status.WITHDRAWN,
                        Status.LOST,
                        Status.BAD_SIGNATURE,
                        Status.WON,
                        Status.BAD_SIGNATURE,
                        Status.APPLIED);
    }

    @Test
    void aRevokedKeysEntriesOverrideNothingTakeNothingLendNoRankAndShowNoAmount() {
        List<RevealedRow> rows = new MadeUpDay(1, LOTS, FUNDS)
                .revoke(0)
                .rows(List.of(
                        bid(0, 1, 0, 100, 20),
                        bid(0, 2, 0, 100, 99),
                        withdrawal(0, 1, 9),
                        bid(RIVAL, 1, 0, 100, 20),
                        bid(NEW_KEY, 1, 1, 100, 20)));
        assertThat(rows)
                .extracting(RevealedRow::status)
                .containsExactly(Status.REVOKED, Status.REVOKED, Status.REVOKED, Status.WON, Status.LOST);
        assertThat(rows.subList(0, 3))
                .allMatch(row -> row.amount().isEmpty() && row.account().equals("trader-0"));
        assertThat(rows).allMatch(row -> row.replaces().isEmpty());
    }

    @Test
    void norDoASuspendedAccounts() {
        List<RevealedRow> rows =
                new MadeUpDay(1, LOTS, FUNDS).suspend(0).rows(List.of(bid(0, 1, 0, 100, 99), bid(RIVAL, 1, 0, 9, 2)));
        assertThat(rows).extracting(RevealedRow::status).containsExactly(Status.SUSPENDED, Status.WON);
        assertThat(rows.getFirst().amount()).isEmpty();
    }

    /** Half the entries follow an earlier one onto its line, and most of those keep its price. */
    static List<Entry> randomEntries(SplittableRandom dice, int count) {
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < count) {
            Entry fresh = new Entry(
                    dice.nextInt(FUNDS.length + 1) + (dice.nextInt(4) == 0 ? NEW_KEY : 0),
                    dice.nextInt(LOTS),
                    dice.nextInt(20),
                    dice.nextInt(-1, 10),
                    Optional.empty(),
                    0,
                    false,
                    dice.nextInt(8) > 0,
                    MadeUpDay.slot(dice));
            Entry other = entries.isEmpty() ? fresh : entries.get(dice.nextInt(entries.size()));
            Digest names = other.replaces().orElse(other.slot());
            Digest salted = new Digest(names.w0(), names.w1(), dice.nextLong(), dice.nextLong());
            entries.add(
                    switch (dice.nextInt(10)) {
                        case 0 -> other.copy(fresh.signed());
                        case 1 -> fresh;
                        case 2, 3, 4 -> follower(fresh, new Digest(0, 1 + dice.nextInt(2), 0, 0), fresh, dice);
                        default -> follower(other, salted, fresh, dice);
                    });
        }
        Collections.shuffle(entries, dice);
        return entries.subList(0, count - count / 10);
    }

    private static Entry follower(Entry other, Digest names, Entry fresh, SplittableRandom dice) {
        boolean withdrawal = dice.nextInt(6) == 0;
        long revision = REVISIONS[dice.nextInt(REVISIONS.length)];
        return new Entry(
                (dice.nextInt(9) == 0 ? fresh : other).account(),
                (dice.nextInt(9) == 0 ? fresh : other).lot(),
                withdrawal ? 0 : (dice.nextInt(4) == 0 ? fresh : other).deposit(),
                withdrawal ? -1 : (dice.nextInt(4) == 0 ? fresh : other).amount(),
                Optional.of(names),
                revision,
                withdrawal,
                fresh.signed(),
                fresh.slot());
    }

    private Entry bid(int account, int line, int ms, long deposit, long amount) {
        return onLine(account, field(line), Revision.LEAST + ms, deposit, amount, MadeUpDay.slot(random));
    }

    private Entry withdrawal(int account, int line, int ms) {
        return new Entry(
                account, 0, 0, -1, Optional.of(field(line)), Revision.LEAST + ms, true, true, MadeUpDay.slot(random));
    }

    private Digest field(int line) {
        return new Digest(0, line, random.nextLong(), random.nextLong());
    }

    private static Entry onLine(int account, Digest names, long revision, long deposit, long amount, Digest slot) {
        return new Entry(account, 0, deposit, amount, Optional.of(names), revision, false, true, slot);
    }

    private static List<Status> statuses(Entry... inRankOrder) {
        return DAY.statuses(List.of(inRankOrder));
    }
}
