package gavel.rehearsal.workload;

import static gavel.rehearsal.workload.Fault.Action.HEAL;
import static gavel.rehearsal.workload.Fault.Action.ISOLATE;
import static gavel.rehearsal.workload.Fault.Action.KILL;
import static gavel.rehearsal.workload.Fault.Action.LIE;
import static gavel.rehearsal.workload.Fault.Action.PAUSE;
import static gavel.rehearsal.workload.Fault.Action.RESUME;
import static gavel.rehearsal.workload.Fault.Action.ROLLBACK;
import static gavel.rehearsal.workload.Fault.Action.SKEW;
import static gavel.rehearsal.workload.Fault.Action.SLOW;
import static gavel.rehearsal.workload.Fault.Action.SNAPSHOT;
import static gavel.rehearsal.workload.Fault.Action.START;
import static gavel.rehearsal.workload.Fault.Action.WIPE;

import gavel.rehearsal.files.Spellings;
import gavel.rehearsal.workload.Fault.Action;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Named fault schedules, for a cluster of any size. Of 21 validators with a quorum of 14, the "spare" are 7, the
 * "liars" 6 and the "few" 3. Validators are counted from the log's leader, so that every schedule hits it.
 */
public enum Scenario {
    CALM,
    KILL_SPARE,
    KILL_SPARE_5S,
    KILL_SPARE_LATE,
    KILL_SUCCESSORS,
    PAUSE_SUCCESSORS,
    ISOLATE_SUCCESSORS,
    KILL_LEADER,
    KILL_TENTH,
    KILL_ENTRY,
    PAUSE_SPARE,
    ISOLATE_SPARE,
    NO_QUORUM,
    QUORUM_RETURNS,
    SPLIT_CLOSE,
    HUNG_LINKS,
    SILENCE_SPARE,
    SILENCE_LEADER,
    FORGETFUL_NAT,
    SITTERS,
    SITTERS_WITH_NOTICE,
    SHARE_READERS,
    STRANGERS,
    KILL_ALL_BEFORE,
    KILL_ALL_AFTER,
    OLD_DISKS,
    EMPTY_DISKS,
    REPLACE_DISKS,
    MISSED_RUSH,
    SLOW_FEW,
    SLOW_DISKS,
    PACKET_LOSS,
    MUTE_SPARE,
    DEAFEN_SPARE,
    SKEW_AHEAD,
    SKEW_BEHIND,
    LIARS,
    BAD_SHARES,
    BAD_BLINDS,
    FALSE_WORD,
    FULL_LANES,
    COPIED_BIDS;

    @Override
    public String toString() {
        return Spellings.of(this);
    }

    long endsMs() {
        return switch (this) {
            case NO_QUORUM -> 15_000;
            case QUORUM_RETURNS, SKEW_BEHIND -> 100_000;
            default -> 60_000;
        };
    }

    List<Fault> faults(Day day) {
        int all = day.validators();
        int spare = all - day.threshold();
        int liars = day.toleratedLiars();
        int few = Math.min(spare, Math.ceilDiv(all, 7));
        long opensMs = day.opensMs();
        Schedule s = new Schedule(opensMs);
        switch (this) {
            case CALM -> {}
            case KILL_SPARE -> {
                for (int i = 0; i < spare; i++) {
                    s.add(-10_000, KILL, i * all / spare, 1);
                }
            }
            case KILL_SPARE_5S -> s.add(-5_000, KILL, 0, spare);
            case KILL_SPARE_LATE -> s.add(-3_000, KILL, 0, spare);
            case KILL_SUCCESSORS -> s.add(-1_000, KILL, 0, spare);
            case PAUSE_SUCCESSORS -> s.add(-1_000, PAUSE, 0, spare).add(10_000, RESUME, 0, spare);
            case ISOLATE_SUCCESSORS -> s.add(-1_000, ISOLATE, 0, spare).add(10_000, HEAL, 0, 0);
            case KILL_LEADER -> s.add(-1_000, KILL, 0, Math.min(spare, 1));
            case KILL_TENTH -> s.add(-1_000, KILL, 0, Math.min(spare, Math.max(1, all / 10)));
            case KILL_ENTRY -> {
                // A busy lane always has a batch between its certificate and its receipts.
                for (int i = 0; i < spare; i++) {
                    s.add(-50 - 430L * i, KILL, spare - 1 - i, 1);
                }
            }
            case PAUSE_SPARE -> s.add(-3_000, PAUSE, 0, spare).add(10_000, RESUME, 0, spare);
            case ISOLATE_SPARE -> s.add(-3_000, ISOLATE, 0, spare).add(10_000, HEAL, 0, 0);
            case NO_QUORUM -> s.add(-10_000, KILL, 0, spare + 1);
            case QUORUM_RETURNS -> s.add(-10_000, KILL, 0, spare + 1).add(40_000, START, spare, 1);
            case SPLIT_CLOSE -> s.add(-2_000, ISOLATE, 0, all / 2).add(5_000, HEAL, 0, 0);
            case HUNG_LINKS -> s.add(-10_000, Action.HANG, 0, all / 2).add(-8_000, HEAL, 0, 0);
            case SILENCE_SPARE -> s.add(-3_000, Action.SILENCE, 0, spare).add(10_000, Action.UNSILENCE, 0, spare);
            case SILENCE_LEADER ->
                s.add(-3_000, Action.SILENCE, 0, Math.min(spare, 1))
                        .add(10_000, Action.UNSILENCE, 0, Math.min(spare, 1));
            case FORGETFUL_NAT -> s.add(-3_000, Action.FORGET, 0, all, "5000");
            case SITTERS -> s.add(-3_000, LIE, 0, liars, "sit");
            case SITTERS_WITH_NOTICE -> s.add(-3_000, LIE, 0, liars, "sit_with_notice");
            case STRANGERS ->
                s.add(opensMs, Action.READ_SHARES, 0, all, "200")
                        .add(opensMs, Action.REDIAL, 0, all, "64")
                        .add(10_000, Action.READ_SHARES, 0, all, "0")
                        .add(10_000, Action.REDIAL, 0, all, "0");
            case SHARE_READERS ->
                s.add(opensMs, Action.READ_SHARES, 0, all, "200").add(10_000, Action.READ_SHARES, 0, all, "0");
            case KILL_ALL_BEFORE -> s.add(opensMs / 4, KILL, 0, all).add(opensMs / 4 + 500, START, 0, all);
            case KILL_ALL_AFTER -> s.add(150, KILL, 0, all).add(2_000, START, 0, all);
            case OLD_DISKS -> s.add(opensMs * 3 / 4, SNAPSHOT, 0, liars).swapDisks(ROLLBACK, liars, spare);
            case EMPTY_DISKS -> s.swapDisks(WIPE, liars, spare);
            case REPLACE_DISKS -> {
                for (int i = 0; i < all; i++) {
                    long atMs = opensMs - opensMs * (i + 1) / (all + 2);
                    s.add(atMs, KILL, i, 1).add(atMs, WIPE, i, 1).add(atMs, START, i, 1);
                }
            }
            case MISSED_RUSH ->
                s.add(opensMs * 3 / 4, KILL, 0, 1).add(-1_000, KILL, 1, spare).add(-1_000, START, 0, 1);
            case SLOW_FEW -> s.add(opensMs * 3 / 4, SLOW, 0, few, "10");
            case SLOW_DISKS ->
                s.add(-9_000, Action.SLOW_DISK, 0, spare + 1, "1000").add(0, Action.SLOW_DISK, 0, spare + 1, "0");
            case PACKET_LOSS -> s.add(opensMs, Action.LOSE, 0, all, "5");
            case MUTE_SPARE -> s.add(-3_000, Action.MUTE, 0, spare).add(10_000, HEAL, 0, 0);
            case DEAFEN_SPARE -> s.add(-3_000, Action.DEAFEN, 0, spare).add(10_000, HEAL, 0, 0);
            case SKEW_AHEAD -> s.add(opensMs, SKEW, 0, liars, "60000");
            case SKEW_BEHIND -> s.add(opensMs, SKEW, 0, liars, "-60000");
            case LIARS -> {
                List<String> lies = List.of("stall", "equivocate", "omit", "late", "bad_shares");
                int badBlinds = liars > lies.size() ? 1 : 0;
                for (int i = 0; i < liars - badBlinds; i++) {
                    s.add(opensMs, LIE, i, 1, lies.get(i % lies.size()));
                }
                s.beginEarlyLies(all, badBlinds);
            }
            case BAD_SHARES -> s.add(opensMs, LIE, 0, Math.min(few, liars), "bad_shares");
            case BAD_BLINDS -> s.beginEarlyLies(all, Math.min(few, liars));
            case FALSE_WORD -> s.add(opensMs, LIE, 0, liars, "false_word");
            case FULL_LANES -> s.add(opensMs, LIE, 0, liars, "fill_lane");
            case COPIED_BIDS -> s.add(opensMs, LIE, 0, liars, "copy_bids");
        }
        return s.faults.stream().sorted(Comparator.comparingLong(Fault::atMs)).toList();
    }

    private static final class Schedule {
        private final List<Fault> faults = new ArrayList<>();
        private final long opensMs;

        Schedule(long opensMs) {
            this.opensMs = opensMs;
        }

        Schedule add(long atMs, Action action, int first, int count) {
            return add(atMs, action, first, count, "");
        }

        Schedule add(long atMs, Action action, int first, int count, String value) {
            if (count > 0 || action == HEAL) {
                List<Integer> places =
                        IntStream.range(first, first + count).boxed().toList();
                faults.add(new Fault(Math.max(atMs, opensMs), action, List.of(), places, value));
            }
            return this;
        }

        /** This lie begins before there is a leader to count from, so it goes to the highest numbers. */
        void beginEarlyLies(int all, int count) {
            if (count > 0) {
                List<Integer> last =
                        IntStream.rangeClosed(all - count + 1, all).boxed().toList();
                faults.add(new Fault(opensMs, LIE, last, List.of(), "bad_blind"));
            }
        }

        /** Some validators come back on other disks, and are then needed for the quorum. */
        void swapDisks(Action swap, int count, int spare) {
            long atMs = opensMs / 6;
            add(atMs, KILL, 0, count).add(atMs, swap, 0, count).add(atMs, START, 0, count);
            add(-2_000, KILL, count, spare);
        }
    }
}
