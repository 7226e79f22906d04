package gavel.core.opening;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import gavel.core.host.Host;
import gavel.core.message.OpeningMessage.Ask;
import gavel.core.opening.Jobs.Step;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Fourteen of 21 open, so the word of seven includes an honest one's. All times are virtual. */
class BacklogTest {
    private static final Day DAY = new Day(14, 21, 20);

    private record Subject(int number) {}

    private final Openings all = new Openings(DAY, 1);

    @Test
    void whenEveryQuorumNeedsSlowMachinesEachChunkGoesToOnlySomeOfThem() {
        all.agenda.runFor(ofSeconds(1));
        IntStream.rangeClosed(12, 21).forEach(slow -> all.member(slow).host.starve(400));
        claim(12, 21, ofSeconds(4));
        all.runToClose();
        all.traffic.clear();
        all.logCut();
        all.assertOpensWithin(ofSeconds(20), 1, 2, 3);
        var slowAsked = all.sent(Ask.class).stream()
                .filter(sent -> sent.to() >= 12)
                .collect(Collectors.groupingBy(
                        sent -> ((Ask) sent.message()).chunk(),
                        Collectors.mapping(Openings.Sent::to, Collectors.toSet())));
        assertThat(slowAsked.values()).isNotEmpty().allMatch(asked -> asked.size() <= 6);
    }

    @Test
    void linesThatSixSendersKeepLongAreNoBacklog() {
        assertThat(backlogAfterFloodBy(6)).isLessThan(Duration.ofMillis(20));
        assertThat(backlogAfterFloodBy(7)).isEqualTo(ofSeconds(1));
    }

    /** Openers ask no spare and repeat no question that a backlog explains, so this one would hold up the result. */
    @Test
    void workAheadOfALaterCloseIsNoBacklogWhileAnAuctionIsBeingOpened() {
        all.member(1).host.starve(1_000_000);
        all.agenda.runFor(ofSeconds(3));
        Opening later = all.member(1).opening;
        Openings other = new Openings(DAY, 2);
        List<Opening> both = List.of(later, other.member(1).opening);
        assertThat(Duration.ofNanos(Opening.backlogNs(both))).isGreaterThan(ofSeconds(2));

        other.close();
        assertThat(Duration.ofNanos(Opening.backlogNs(both))).isLessThan(ofSeconds(1));
    }

    private Duration backlogAfterFloodBy(int senders) {
        Jobs jobs = new Jobs(all.member(21).self, () -> Host.Priority.NORMAL);
        for (int job = 0; job < 20_000; job++) {
            jobs.add(Step.FOLD, 1 + job % senders, new Subject(job), () -> Jobs.job(() -> 0, _ -> {}));
        }
        all.agenda.runFor(ofSeconds(1));
        return Duration.ofNanos(jobs.backlogNs());
    }

    private void claim(int first, int last, Duration backlog) {
        IntStream.rangeClosed(first, last).forEach(validator -> all.member(validator).feignedBacklog = backlog);
    }
}
