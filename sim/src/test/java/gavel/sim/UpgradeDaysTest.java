package gavel.sim;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Edition;
import gavel.sim.world.Agenda.Detail;
import java.util.Queue;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

@OnAllCores
class UpgradeDaysTest {
    private static final int DAYS = 12;

    /** An auction is listed under the new rules while an older one is open, and both kinds reach their close entries. */
    private static final Pattern OVERLAP = Pattern.compile(
            "rules %1$s.*ListAuction -> Listed(?=.* under (?!%1$s))(?=.* under %1$s)".formatted(Edition.NEWEST));

    private final Queue<String> stories = new ConcurrentLinkedQueue<>();

    @Test
    void everyInvariantHoldsWhileAuctionsOfBothEditionsOverlap() throws InterruptedException {
        Sweep.Summary summary = Sweep.run(
                this::play, Upgrade.FIRST_SEED, DAYS, Runtime.getRuntime().availableProcessors(), () -> true, _ -> {});

        assertThat(summary.failures()).isEmpty();
        assertThat(summary.counts().daysWithLiars()).isPositive();
        assertThat(summary.shardedDays()).isPositive();
        assertThat(stories.stream().filter(OVERLAP.asPredicate()).count())
                .as("days with an overlap")
                .isPositive();
    }

    private Report play(long seed) {
        StringJoiner story = new StringJoiner("; ");
        Report report = Simulation.run(seed, size -> size, Detail.STORY, story::add);
        stories.add(story.toString());
        return report;
    }
}
