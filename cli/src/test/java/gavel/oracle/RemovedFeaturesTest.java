package gavel.oracle;

import static gavel.oracle.Transcript.check;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Histories that ask for what would take a guess: an instruction with no time or no read, a change between two listings, a slot as
 * a name, a further bid with no name, or a bid with no date. Each is refused, and leaves nothing behind that a later step could send.
 */
class RemovedFeaturesTest {
    @ParameterizedTest(name = "{index}")
    @MethodSource("all")
    void whatWouldTakeAGuessIsRefused(String transcript) {
        check(transcript);
    }

    /** The outage then begins after the instruction was sealed. The model alone says how these must end. */
    @ParameterizedTest(name = "{index}")
    @MethodSource("outages")
    void anInstructionThatIsHeldInsteadKeepsItsDate(String transcript) {
        check(transcript.replaceAll("(outage|unread|late_read)>", "held>").replaceAll("(?m)^(exits|stands) .*", ""));
    }

    static List<String> all() throws IOException {
        List<String> all = new ArrayList<>();
        for (String name : List.of("outage", "cancelled", "slots", "further", "plain")) {
            all.addAll(read(name));
        }
        return all;
    }

    static List<String> outages() throws IOException {
        return read("outage");
    }

    private static List<String> read(String name) throws IOException {
        try (InputStream in = RemovedFeaturesTest.class.getResourceAsStream("removed/" + name + ".txt")) {
            return Transcript.split(new String(Objects.requireNonNull(in).readAllBytes(), StandardCharsets.UTF_8));
        }
    }
}
