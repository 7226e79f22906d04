package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.bid.Revision;
import gavel.protocol.tally.MadeUpDay.Entry;
import gavel.protocol.tally.MadeUpDay.Release;
import gavel.wire.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The frozen rules, for auctions that a release up to 3.0.0 listed. */
class ChainRulesTest {
    private static final long[] FUNDS = {100, 10, 40, 25, 400, 3000};
    private static final long[] REVISIONS = {0, 1, 2, (1L << 32) + 1, Revision.MOST};
    private static final int LOTS = 4;
    private static final MadeUpDay DAY = new MadeUpDay(1, LOTS, FUNDS, Release.V3);

    private final SplittableRandom random = new SplittableRandom(5);

    @ParameterizedTest
    @CsvSource({"1, V3", "3, V3", "1, V2", "3, V2"})
    void randomDaysReadAsTheNaiveModelSays(int shards, Release release) {
        MadeUpDay day = new MadeUpDay(shards, LOTS, FUNDS, release);
        Set<Status> seen = EnumSet.noneOf(Status.class);
        for (int seed = 0; seed < 400; seed++) {
            SplittableRandom dice = new SplittableRandom(seed);
            List<Entry> entries = randomEntries(dice, seed % 20 == 0 ? 500 : dice.nextInt(60));
            List<RevealedRow> rows =
                    day.checkedRows(entries, dice, cut -> new NaiveChains(cut, FUNDS, release == Release.V3));
            rows.forEach(row -> seen.add(row.status()));
            for (int account = 0; account < FUNDS.length; account++) {
                assertThat(MadeUpDay.heldCents(rows, account))
                        .as("seed %d", seed)
                        .isLessThanOrEqualTo(FUNDS[account]);
            }
        }
        assertThat(seen).isEqualTo(EnumSet.range(Status.BAD_SIGNATURE, Status.LOST));
    }

    @Test
    void aWithdrawnBidTakesNothingFromOneThatStandsUnlessAnEarlierReleaseListedTheAuction() {
        Entry gone = bid(0, 60, 10);
        List<Entry> cut = List.of(gone, bid(0, 60, 20), revised(1, withdrawal(0, gone)));
        assertThat(DAY.statuses(cut)).containsExactly(Status.WITHDRAWN, Status.WON, Status.APPLIED);
        assertThat(new MadeUpDay(1, LOTS, FUNDS, Release.V2).statuses(cut))
                .containsExactly(Status.WITHDRAWN, Status.UNFUNDED, Status.APPLIED);
    }

    @Test
    void anAffirmedBidOutlastsEarlierChangesAndKeepsItsRankInATie() {
        Entry kept = bid(0, 60, 20);
        Entry raised = revised(Revision.LEAST, replacement(kept, 90, 30));
        Entry affirmation =
                revised(Revision.LEAST + 1, replacement(kept, 60, 0)).affirming(kept);
        Entry rival = bid(4, 60, 20);
        assertThat(DAY.statuses(List.of(kept, rival, affirmation, raised)))
                .containsExactly(Status.WON, Status.LOST, Status.APPLIED, Status.WITHDRAWN);
        Entry again = revised(Revision.LEAST + 2, replacement(kept, 60, 0)).affirming(kept);
        assertThat(DAY.statuses(List.of(kept, rival, affirmation, raised, again)))
                .containsExactly(Status.WON, Status.LOST, Status.VOID, Status.WITHDRAWN, Status.APPLIED);
    }

    @Test
    void butOneThatHadBeenOutRanksFromItsComeback() {
        Entry kept = bid(0, 60, 20);
        Entry back = revised(Revision.LEAST, replacement(kept, 60, 0)).affirming(kept);
        Entry again = revised(Revision.LEAST + 1, replacement(kept, 60, 0)).affirming(kept);
        Entry rival = bid(4, 60, 20);
        for (Entry out : List.of(revised(1, withdrawal(0, kept)), revised(1, replacement(kept, 60, 5)))) {
            assertThat(statuses(kept, out, rival, back, again)).startsWith(Status.LOST);
            assertThat(statuses(kept, out, back, rival, again)).startsWith(Status.WON);
        }
    }

    @Test
    void nothingIsUnfundedInAnyOrderIfTheLastWordsFitTheFunds() {
        Entry gone = bid(0, 100, 30);
        Entry lowered = bid(0, 90, 29);
        Entry last = revised(2, replacement(lowered, 40, 5));
        List<Entry> sealed = List.of(
                gone,
                revised(1, withdrawal(0, gone)),
                lowered,
                revised(1, replacement(lowered, 100, 15)),
                last,
                bid(0, 60, 1));
        assertThat(MadeUpDay.arrivals(sealed)
                        .filter(cut -> cut.size() == sealed.size())
                        .toList())
                .hasSize(720)
                .allSatisfy(cut -> {
                    List<Status> statuses = DAY.statuses(cut);
                    assertThat(statuses).doesNotContain(Status.UNFUNDED);
                    assertThat(statuses.get(cut.indexOf(last))).isEqualTo(Status.WON);
                });
    }

    @Test
    void aBidKeepsItsPlaceInTheFundsThoughItsUnfundedReplacementComesLast() {
        Entry old = bid(0, 50, 9);
        assertThat(statuses(old, bid(0, 50, 1), bid(0, 50, 2), revised(1, replacement(old, 100, 8))))
                .containsExactly(Status.WON, Status.LOST, Status.UNFUNDED, Status.UNFUNDED);
    }

    @Test
    void aReplacementUsesTheOldDepositAndAnUnfundedOneLeavesTheOldBid() {
        Entry old = bid(0, 80, 50);
        assertThat(statuses(old, replacement(old, 100, 40))).containsExactly(Status.WITHDRAWN, Status.WON);
        assertThat(statuses(old, replacement(old, 101, 60))).containsExactly(Status.WON, Status.UNFUNDED);
    }

    @Test
    void ofEqualRevisionsTheFirstStandsEvenAheadOfItsBid() {
        Entry old = bid(0, 80, 50);
        assertThat(statuses(withdrawal(0, old), replacement(old, 10, 5), old, bid(0, 100, 1)))
                .containsExactly(Status.APPLIED, Status.VOID, Status.WITHDRAWN, Status.WON);
    }

    @Test
    void theLatestChangeStandsWhicheverArriveInWhateverOrder() {
        // Each deposit is the account's whole funds.
        Entry old = bid(0, 100, 19);
        List<Entry> sealed = List.of(
                old,
                revised(1, replacement(old, 100, 15)),
                revised(2, withdrawal(0, old)),
                revised(3, replacement(old, 100, 9)),
                revised(40_000, withdrawal(0, old)));
        assertThat(MadeUpDay.arrivals(sealed).toList()).hasSize(325).allSatisfy(cut -> {
            Entry last = Collections.max(cut, Comparator.comparingInt(sealed::indexOf));
            Status ofLastWithdrawal = cut.stream().allMatch(Entry::withdrawal) ? Status.VOID : Status.APPLIED;
            assertThat(statuses(cut.toArray(Entry[]::new)))
                    .isEqualTo(cut.stream()
                            .map(entry -> entry.equals(last)
                                    ? (entry.withdrawal() ? ofLastWithdrawal : Status.WON)
                                    : (entry.withdrawal() ? Status.VOID : Status.WITHDRAWN))
                            .toList());
        });
    }

    @Test
    void aLateChangeWithoutARevisionDoesNotStand() {
        Entry old = bid(0, 100, 19);
        assertThat(statuses(old, revised(1, replacement(old, 100, 9)), replacement(old, 100, 15)))
                .containsExactly(Status.WITHDRAWN, Status.WON, Status.WITHDRAWN);
    }

    @Test
    void anUnfundedRevisionLeavesTheLatestFundedOne() {
        Entry old = bid(0, 80, 19);
        Entry funded = revised(1, replacement(old, 100, 15));
        Entry unfunded = revised(2, replacement(old, 101, 9));
        assertThat(statuses(old, funded, unfunded)).containsExactly(Status.WITHDRAWN, Status.WON, Status.UNFUNDED);
        assertThat(statuses(unfunded, funded, old)).containsExactly(Status.UNFUNDED, Status.WON, Status.WITHDRAWN);
    }

    @Test
    void equalRevisionsGoByRankThoughTheBidIsMissingAndAHigherOneOverridesThem() {
        Entry missing = bid(0, 80, 50);
        assertThat(statuses(withdrawal(0, missing), replacement(missing, 10, 5)))
                .containsExactly(Status.VOID, Status.VOID);
        assertThat(statuses(replacement(missing, 100, 15), revised(1, replacement(missing, 100, 9))))
                .containsExactly(Status.WITHDRAWN, Status.WON);
    }

    @Test
    void nobodyWithdrawsAnothersBid() {
        Entry bid = bid(0, 80, 50);
        assertThat(statuses(bid, withdrawal(1, bid), withdrawal(0, bid).copy(false)))
                .containsExactly(Status.WON, Status.VOID, Status.BAD_SIGNATURE);
    }

    private static List<Entry> randomEntries(SplittableRandom dice, int count) {
        List<Entry> entries = new ArrayList<>();
        while (entries.size() < count) {
            int kind = entries.isEmpty() ? 9 : dice.nextInt(10);
            Optional<Entry> other = entries.stream()
                    .skip(dice.nextInt(Math.max(1, entries.size())))
                    .findFirst();
            boolean signed = dice.nextInt(8) > 0;
            if (kind == 0) {
                entries.add(other.orElseThrow().copy(signed));
                continue;
            }
            Optional<Digest> names = other.filter(_ -> kind <= 4)
                    .map(old -> old.replaces().filter(_ -> dice.nextBoolean()).orElse(old.slot()));
            int account = names.isPresent() && dice.nextInt(6) > 0
                    ? other.orElseThrow().account()
                    : dice.nextInt(FUNDS.length + 1);
            boolean withdrawal = kind == 1;
            entries.add(new Entry(
                    account,
                    dice.nextInt(LOTS),
                    withdrawal ? 0 : dice.nextInt(20),
                    withdrawal ? -1 : dice.nextInt(-1, 10),
                    names,
                    names.isPresent() ? REVISIONS[dice.nextInt(REVISIONS.length)] : 0,
                    withdrawal,
                    signed,
                    MadeUpDay.slot(dice)));
            if (kind == 2 && entries.getLast().revision() >= Revision.LEAST) {
                entries.add(entries.removeLast().affirming(other.orElseThrow()));
            }
        }
        Collections.shuffle(entries, dice);
        return entries.subList(0, count - count / 10);
    }

    private Entry bid(int account, long deposit, long amount) {
        return new Entry(account, 0, deposit, amount, Optional.empty(), 0, false, true, MadeUpDay.slot(random));
    }

    private Entry replacement(Entry old, long deposit, long amount) {
        return new Entry(
                old.account(), 0, deposit, amount, Optional.of(old.slot()), 0, false, true, MadeUpDay.slot(random));
    }

    private Entry withdrawal(int account, Entry old) {
        return new Entry(account, 0, 0, -1, Optional.of(old.slot()), 0, true, true, MadeUpDay.slot(random));
    }

    private static Entry revised(long revision, Entry change) {
        return new Entry(
                change.account(),
                0,
                change.deposit(),
                change.amount(),
                change.replaces(),
                revision,
                change.withdrawal(),
                true,
                change.slot());
    }

    private static List<Status> statuses(Entry... inRankOrder) {
        return DAY.statuses(List.of(inRankOrder));
    }
}
