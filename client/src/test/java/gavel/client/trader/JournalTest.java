package gavel.client.trader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JournalTest {
    @TempDir
    private Path folder;

    private Path file() {
        return folder.resolve("journal");
    }

    private static List<Fact> facts(int... numbers) {
        return IntStream.of(numbers).<Fact>mapToObj(Fact.Complete::new).toList();
    }

    private byte[] written(int... numbers) throws IOException {
        Journal journal = new Journal(file());
        IntStream.of(numbers).forEach(number -> journal.store(facts(number)));
        return Files.readAllBytes(file());
    }

    @Test
    void eachProcessReadsWhatTheOthersWrote() {
        Journal one = new Journal(file());
        Journal other = new Journal(file());
        one.store(facts(1, 2));
        assertThat(other.unread()).isEqualTo(facts(1, 2));
        other.keep(new Fact.Complete(3));
        assertThat(other.flush()).isEmpty();
        assertThat(one.unread()).isEqualTo(facts(3));
        assertThat(one.unread()).isEmpty();
    }

    @Test
    void aCrashAtAnyByteLosesOnlyTheWriteThatItCutShort() throws IOException {
        byte[] whole = written(1, 2);
        for (int length = whole.length / 2; length < whole.length; length++) {
            Files.write(file(), Arrays.copyOf(whole, length));
            new Journal(file()).store(facts(3));
            Journal reader = new Journal(file());
            assertThat(reader.unread()).contains(new Fact.Complete(1), new Fact.Complete(3));
            assertThat(reader.isDamaged()).isFalse();
        }
    }

    @Test
    void aChangedByteLosesOnlyItsOwnWrite() throws IOException {
        byte[] whole = written(1, 2, 3);
        int frame = whole.length / 3;
        for (int at = frame; at < 2 * frame; at++) {
            byte[] changed = whole.clone();
            changed[at] ^= 1;
            Files.write(file(), changed);
            Journal reader = new Journal(file());
            assertThat(reader.unread()).isEqualTo(facts(1, 3));
            assertThat(reader.isDamaged()).as("byte %d", at - frame).isTrue();
        }
    }

    @Test
    void aFileThatIsReplacedUnderARunningProcessIsReadFromItsStart() throws IOException {
        Journal running = new Journal(file());
        running.store(facts(1));
        Files.delete(file());
        var _ = written(2, 3);
        assertThat(running.unread()).isEqualTo(facts(2, 3));
    }

    @Test
    void whatCannotBeWrittenIsReportedAndWrittenLater() throws IOException {
        Journal journal = new Journal(file());
        Files.createDirectory(file());
        assertThatThrownBy(() -> journal.store(facts(1))).isInstanceOf(UncheckedIOException.class);
        journal.keep(new Fact.Complete(2));
        assertThat(journal.flush()).isPresent();
        Files.delete(file());
        assertThat(journal.flush()).isEmpty();
        assertThat(new Journal(file()).unread()).isEqualTo(facts(2));
    }

    /** A link to itself fails as a missing permission does, and for root too. */
    @Test
    void aFileThatCannotBeLookedAtIsNotTakenForAnEmptyOne() throws IOException {
        byte[] whole = written(1);
        Files.delete(file());
        Files.createSymbolicLink(file(), file());
        Journal reader = new Journal(file());

        assertThat(reader.unread()).isEmpty();
        assertThat(reader.unreadable()).isPresent();

        Files.delete(file());
        Files.write(file(), whole);
        assertThat(reader.unread()).isEqualTo(facts(1));
        assertThat(reader.unreadable()).isEmpty();
    }
}
