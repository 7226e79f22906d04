package gavel.node.host;

import static gavel.node.LocalRoster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class CoreThreadTest {
    private final Queue<String> events = new ConcurrentLinkedQueue<>();

    @Test
    void aTimerRunsAfterWhatWasWaitingAndNotEarly() throws InterruptedException {
        try (CoreThread core = new CoreThread(failure -> events.add(failure.toString()))) {
            long startNs = System.nanoTime();
            core.execute(() -> {
                core.after(Duration.ZERO, () -> events.add("at once"));
                core.after(
                        Duration.ofMillis(30),
                        () -> events.add(System.nanoTime() - startNs >= 30_000_000 ? "later" : "early"));
                events.add("first");
            });
            core.execute(() -> events.add("waiting"));
            core.start(() -> {});
            await("all run", () -> events.size() == 4);
        }
        assertThat(events).containsExactly("first", "waiting", "at once", "later");
    }

    @Test
    void firstEventsPassWhatWasWaitingAndKeepTheirOrder() throws InterruptedException {
        try (CoreThread core = new CoreThread(failure -> events.add(failure.toString()))) {
            core.execute(() -> events.add("waiting"));
            core.executeFirst(() -> events.add("one"));
            core.executeFirst(() -> events.add("two"));
            core.start(() -> {});
            await("all run", () -> events.size() == 3);
        }
        assertThat(events).containsExactly("one", "two", "waiting");
    }

    @Test
    void aDozingThreadWakesForTheLastArrivalOrForItsOwnWork() throws InterruptedException {
        try (CoreThread core = new CoreThread(failure -> events.add(failure.toString()))) {
            core.execute(() -> core.doze(3, Duration.ofHours(1)));
            core.start(() -> {});
            core.execute(() -> events.add("a job"));
            await("the job's end runs", () -> events.size() == 1);
            // The thread counts from its last sleep, so those that it met awake do not count.
            await("arrivals run", () -> {
                core.arrive(() -> events.add("arrival"));
                return events.size() > 1;
            });
        }
        assertThat(events).startsWith("a job", "arrival");
    }

    @Test
    void aDozeEndsWhenItsTimeIsUp() throws InterruptedException {
        try (CoreThread core = new CoreThread(failure -> events.add(failure.toString()))) {
            core.execute(() -> core.doze(1000, Duration.ofMillis(50)));
            core.start(() -> {});
            Thread.sleep(10);
            core.arrive(() -> events.add("alone"));
            await("it runs", () -> !events.isEmpty());
        }
        assertThat(events).containsExactly("alone");
    }

    @Test
    void nothingRunsAfterAFailure() throws InterruptedException {
        try (CoreThread core = new CoreThread(failure -> events.add(failure.getMessage()))) {
            core.execute(() -> {
                throw new IllegalStateException("broken");
            });
            core.execute(() -> events.add("a vote"));
            core.start(() -> {});
            await("the failure", () -> !events.isEmpty());
        }
        assertThat(events).containsExactly("broken");
    }
}
