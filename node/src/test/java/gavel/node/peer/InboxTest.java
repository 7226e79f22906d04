package gavel.node.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final Duration LONGER_THAN_A_TURN = Duration.ofMillis(1);

    @Test
    void aSlowMessageEndsAShortTurn() {
        assertThat(served(0)).containsExactly("a", "tick", "b", "c");
    }

    @Test
    void aTurnThatHasWaitedLongTakesWhatHasPiledUp() {
        assertThat(served(1e6)).containsExactly("a", "b", "c", "tick");
    }

    private static List<String> served(double partOfTheWait) {
        Queue<Runnable> thread = new ArrayDeque<>();
        List<String> served = new ArrayList<>();
        Inbox inbox = new Inbox(thread::add, partOfTheWait);
        for (String message : List.of("a", "b", "c")) {
            assertThat(inbox.reserve(1, () -> {})).isTrue();
            inbox.add(1, done -> {
                served.add(message);
                takeTime();
                done.run();
            });
        }
        thread.add(() -> served.add("tick"));
        takeTime();
        while (!thread.isEmpty()) {
            thread.remove().run();
        }
        return served;
    }

    private static void takeTime() {
        long endNs = System.nanoTime() + LONGER_THAN_A_TURN.toNanos();
        while (System.nanoTime() - endNs < 0) {
            Thread.onSpinWait();
        }
    }
}
