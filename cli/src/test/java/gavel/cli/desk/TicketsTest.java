package gavel.cli.desk;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TicketsTest {
    private static final int LARGE = 300_000;

    private final Tickets tickets = new Tickets(1_000_000, _ -> false);

    @Test
    void anAnswerIsThereForAllWhoFollowItWhileLargeOnesComeAndGo() {
        List<Tickets.Job> jobs = slow(12);
        String followed = answer(jobs.get(0), 100);
        String uncollected = answer(jobs.get(1), 2 * LARGE);
        assertThat(status(followed)).isEqualTo(200);
        List<Tickets.Job> previews = jobs.subList(2, 12);
        previews.forEach(job -> assertThat(status(answer(job, LARGE))).isEqualTo(200));

        assertThat(previews).filteredOn(job -> status(job.ticket) == 200).containsExactly(previews.getLast());
        assertThat(Stream.of(followed, uncollected).map(this::status)).containsOnly(200);
    }

    @Test
    void answersThatNobodyCollectsStayWithinTheLimit() {
        List<Tickets.Job> jobs = slow(10);
        jobs.forEach(job -> answer(job, LARGE));
        assertThat(jobs).filteredOn(job -> status(job.ticket) == 200).hasSize(3).contains(jobs.getLast());
    }

    /** Each has given its caller a ticket. */
    private List<Tickets.Job> slow(int count) {
        List<Tickets.Job> jobs = Stream.generate(Tickets.Job::new).limit(count).toList();
        assertThat(jobs.stream().map(tickets::soon).toList())
                .allSatisfy(reply -> assertThat(reply).succeedsWithin(Duration.ofMinutes(1)));
        return jobs;
    }

    private String answer(Tickets.Job job, int bytes) {
        job.answer.complete(new Answer(200, "x".repeat(bytes)));
        return job.ticket;
    }

    private int status(String ticket) {
        return tickets.collect(ticket).status();
    }
}
