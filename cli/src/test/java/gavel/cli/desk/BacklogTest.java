package gavel.cli.desk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gavel.client.clock.Moment;
import gavel.client.trader.AccountFolder;
import gavel.client.trader.Arrival;
import gavel.protocol.file.Json;
import gavel.wire.Digest;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BacklogTest {
    private static final Digest TODAY = Digest.fromHex("01".repeat(32));
    private static final Digest TOMORROW = Digest.fromHex("02".repeat(32));
    private static final Digest SLOT = Digest.fromHex("03".repeat(32));
    private static final Form.Row ROW = Json.decode(Form.Row.class, "{\"lot\":\"north\"}");

    private record Given(Instruction instruction, CompletableFuture<?> earlier, CompletableFuture<Answer> answer) {
        void store() {
            assertThat(instruction.goesAhead()).isTrue();
            instruction.stored(List.of(SLOT));
        }

        void fail() {
            answer.complete(Answer.problem(400, "a mistake"));
        }
    }

    @TempDir
    Path folder;

    private final Backlog backlog = new Backlog();

    @Test
    void anInstructionWaitsForEveryEarlierOneInItsAuction() {
        Given first = give("first");
        Given second = give("second");
        Given third = give("third");
        assertThat(first.earlier).isDone();
        assertThat(give("other", TOMORROW, Form.Kind.WITHDRAW, 1).earlier).isDone();

        assertThat(backlog.drop("second", User.OWNER)).contains(true);
        assertThat(second.instruction.goesAhead()).isFalse();
        assertThat(third.earlier).isNotDone();
        Supplier<Set<Digest>> ofFirst = backlog.slotsOf(Set.of("first"));
        first.store();
        // The first never gets its answer.
        assertThat(third.earlier).succeedsWithin(Duration.ofMinutes(1));
        assertThat(ofFirst.get()).containsExactly(SLOT);
        assertThat(backlog.slotsOf(Set.of("second", "unknown")).get()).isEmpty();
    }

    @Test
    void aBookKeepsNoWithdrawalWaitingForItsCommit() {
        Given book = give("book", TODAY, Form.Kind.BOOK, 1);
        Given next = give("next");
        assertThat(next.earlier).isNotDone();
        book.store();
        assertThat(next.earlier).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void anInstructionIsDroppedOrGoesAheadAndNeverBoth() {
        for (int round = 0; round < 2_000; round++) {
            Instruction instruction = aMinuteOld(new CompletableFuture<>());
            CompletableFuture<Boolean> goes = CompletableFuture.supplyAsync(instruction::goesAhead);
            boolean isDropped =
                    CompletableFuture.supplyAsync(() -> instruction.drop("no")).join();
            assertThat(goes.join()).isNotEqualTo(isDropped);
            assertThat(instruction.end.isDone()).isEqualTo(isDropped);
        }
    }

    @Test
    void aFailureIsListedUntilItIsDismissedEvenIfItsDropCameTooLate() {
        Given given = give("ticket");
        given.store();
        assertThat(backlog.drop("ticket", User.OWNER)).contains(false);
        given.fail();
        assertThat(backlog.list()).extracting(Backlog.Listed::waiting).containsExactly(false);
        assertThat(backlog.isListed("ticket")).isTrue();

        assertThat(backlog.drop("ticket", User.OWNER)).contains(false);
        assertThat(backlog.list()).isEmpty();
        assertThat(backlog.drop("unknown", User.OWNER)).isEmpty();
    }

    @Test
    void onlySoManyWaitAndADropMakesRoom() {
        IntStream.range(0, Backlog.MOST_INSTRUCTIONS).forEach(number -> give("ticket " + number));
        assertThatThrownBy(() -> give("one more")).hasMessageStartingWith("nothing was sent");
        assertThat(backlog.drop("ticket 7", User.OWNER)).contains(true);
        assertThat(give("after the drop").instruction.isWaiting()).isTrue();
    }

    @Test
    void andOnlySoManyRows() {
        give("large", TODAY, Form.Kind.BOOK, Backlog.MOST_ROWS - 1);
        assertThatThrownBy(() -> give("two", TODAY, Form.Kind.BOOK, 2)).hasMessageStartingWith("nothing was sent");
        assertThat(give("one").instruction.isWaiting()).isTrue();
    }

    @Test
    void aDeskThatStopsDropsWhatWaitsAndWhatStillComes() {
        Given sending = give("sending");
        Given waiting = give("waiting");
        sending.store();
        assertThat(backlog.stop()).isOne();
        assertThat(sending.answer).isNotDone();
        for (Given dropped : List.of(waiting, give("late"))) {
            assertThat(dropped.instruction.goesAhead()).isFalse();
            assertThat(dropped.answer.join().status()).isEqualTo(409);
        }
    }

    private Given give(String ticket) {
        return give(ticket, TODAY, Form.Kind.WITHDRAW, 1);
    }

    private Given give(String ticket, Digest auction, Form.Kind kind, int rows) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        Instruction instruction = aMinuteOld(answer);
        Form form = new Form(kind, Collections.nCopies(rows, ROW));
        return new Given(instruction, backlog.add(ticket, auction, instruction).fill(form), answer);
    }

    private Instruction aMinuteOld(CompletableFuture<Answer> answer) {
        Arrival arrival =
                new AccountFolder(folder, "hydro").arrive(Moment.now().minus(Duration.ofMinutes(1)), Duration.ZERO);
        return new Instruction(arrival, () -> true, answer);
    }
}
