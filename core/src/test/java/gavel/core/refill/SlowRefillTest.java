package gavel.core.refill;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Timer;
import gavel.core.message.LaneMessage;
import gavel.core.message.Message;
import gavel.core.message.RefillMessage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Validator 1 gets a new disk, and batches reach it slowly or not at all. */
class SlowRefillTest {
    private final SmallShard shard = SmallShard.settled();

    /** All peers share a link that takes 2 s for each batch with bids. */
    @Test
    void aRefillTakesAboutAsLongAsItsBytesDo() {
        long[] freeAtNs = {0};
        int[] carried = {0};
        shard.toFirst = (_, message, deliver) -> {
            Message sent = message instanceof LaneMessage.Batches reply ? upTo(1, reply) : message;
            if (!sent.bulk()) {
                deliver.accept(sent);
                return;
            }
            boolean large = sent instanceof LaneMessage.Batches reply
                    && reply.batches().stream()
                            .anyMatch(batch -> batch.entries().count() > 0);
            carried[0] += large ? 1 : 0;
            freeAtNs[0] = Math.max(freeAtNs[0], shard.agenda.nowNs()) + (large ? 2_000_000_000L : 0);
            shard.agenda.after(Duration.ofNanos(freeAtNs[0] - shard.agenda.nowNs()), () -> deliver.accept(sent));
        };
        int needed = SmallShard.SIZE * SmallShard.BATCHES_PER_LANE;
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(3L * needed))).isTrue();
        assertThat(carried[0]).isBetween(needed, needed * 5 / 4);
    }

    @Test
    void smallAuctionsTakeRoundTripsAndNotHeartbeats() {
        int days = 12;
        for (int day = 1; day <= days; day++) {
            shard.list("day-" + day, Duration.ofSeconds(2));
        }
        shard.agenda.runFor(Duration.ofSeconds(20));
        assertThat(shard.validator(2).log().ledger().endedCount()).isEqualTo(days + 1);
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Timer.HEARTBEAT.duration().multipliedBy(days)))
                .isTrue();
    }

    @Test
    void aPeerThatAnswersNothingCostsOnlyAShortWait() {
        long mutedAtNs = shard.agenda.nowNs() + Duration.ofMillis(500).toNanos();
        shard.toFirst = (from, message, deliver) -> {
            if (from != 2 || !message.bulk() || (message instanceof Message.Echo && shard.agenda.nowNs() < mutedAtNs)) {
                deliver.accept(message instanceof LaneMessage.Batches reply ? upTo(1, reply) : message);
            }
        };
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(6))).isTrue();
    }

    @Test
    void anAuctionThatIsComingSlowlyIsNotLeftToTheArchives() {
        shard.toFirst = (from, message, deliver) -> {
            Message told = asIfArchivedBy(List.of(5, 6), from, message);
            if (told instanceof LaneMessage.Batches reply) {
                shard.agenda.after(Duration.ofMillis(1_500), () -> deliver.accept(upTo(1, reply)));
            } else {
                deliver.accept(told);
            }
        };
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofMinutes(2))).isTrue();
        assertThat(shard.firstHasLeftItToArchives()).isFalse();
        assertThat(shard.isWhole(1)).isTrue();
    }

    @Test
    void anAuctionIsNotLeftToTheArchivesWhileThoseWhoKeptItAreOutOfReach() {
        long backAtNs = shard.agenda.nowNs() + Duration.ofMinutes(6).toNanos();
        shard.toFirst = (from, message, deliver) -> {
            boolean ofTheRefill = message instanceof LaneMessage.Batches || message instanceof RefillMessage;
            if (from >= 5 || !ofTheRefill || shard.agenda.nowNs() > backAtNs) {
                deliver.accept(asIfArchivedBy(List.of(5, 6), from, message));
            }
        };
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofMinutes(6))).isFalse();
        assertThat(shard.refillsWithin(Duration.ofMinutes(1))).isTrue();
        assertThat(shard.isWhole(1)).isTrue();
    }

    @Test
    void anAuctionThatSomeHaveArchivedAndTheRestHaveLostIsLeftToTheArchives() {
        shard.toFirst = (from, message, deliver) -> deliver.accept(
                switch (asIfArchivedBy(List.of(5, 6), from, message)) {
                    case LaneMessage.Batches reply -> upTo(0, reply);
                    case RefillMessage.Kept kept -> new RefillMessage.Kept(kept.auction(), false);
                    case Message other -> other;
                });
        shard.replaceFirstDisk();
        assertThat(shard.refillsWithin(Duration.ofSeconds(30))).isTrue();
        assertThat(shard.firstHasLeftItToArchives()).isTrue();
    }

    private static Message asIfArchivedBy(List<Integer> archivists, int from, Message message) {
        return switch (message) {
            case RefillMessage.Kept kept when archivists.contains(from) -> new RefillMessage.Archived(kept.auction());
            case LaneMessage.Batches reply when archivists.contains(from) -> upTo(0, reply);
            default -> message;
        };
    }

    /** As if the batches were so large that a reply held no more. */
    private static LaneMessage.Batches upTo(int batches, LaneMessage.Batches reply) {
        return new LaneMessage.Batches(
                reply.auction(),
                reply.asked(),
                reply.batches().stream().limit(batches).toList());
    }
}
