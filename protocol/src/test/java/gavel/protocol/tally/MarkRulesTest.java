package gavel.protocol.tally;

import static org.assertj.core.api.Assertions.assertThat;

import gavel.protocol.Edition;
import gavel.protocol.bid.Commit;
import gavel.wire.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An entry is written as its time, {@code +} for a bid or {@code -} for a withdrawal, its line and any mark. Then {@code !} makes it a
 * sweep, {@code ?N} conditional on time N, {@code >N} a successor, and {@code B} a row of the book with its time. The outcome has
 * the position of each bid that stands, followed by those that it replaced.
 */
class MarkRulesTest {
    private static final Pattern ENTRY = Pattern.compile("(\\d)([+-])(\\d)([a-c]?)([!?>B]?)(\\d?)");

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            a mark ends its bid on another line        | 1+2a 2+1a             | 1     | 0 1
            bids of one date stand together            | 1+1a 1+2a             | 0 1   | 0 1
            a withdrawal by mark finds its bid         | 1+2a 2-1a?1           | ''    | 0
            and leaves another bid its line and tie    | 1+1b 1+2a 2-1a?1 3+1b | 3,0   | 1 3,2,0
            and never lapses                           | 1+1a 2-1 3+1a 4-1a?1  | ''    | 2,1,0
            a withdrawal of a line takes any bid       | 1+1b 2-1a             | ''    | ''
            a bid with no mark keeps its line's        | 1+1a 2+1 3+1a?1       | 2,1,0 | 1,0
            but not after a withdrawal                 | 1+1a 2-1a 3+1 4-2a?3  | 2,1,0 | 2,1,0
            nor in a book                              | 1+1a 2+1B 3-2a?2      | 1,0   | 1,0
            a change finds a bid that was placed anew  | 1+1a 2-1 3+1a 4+1a?1  | 3,2,1,0 | 2,1,0
            a change lapses if its bid has moved       | 1+1a 2+2a 3+1a?1      | 1     | 1 2,0
            also if the bid that it saw was lost       | 2-2a?1 3+1a?1         | ''    | 1
            a bid that was ended leaves no tie         | 1+1a 2+2a 3+1b        | 1 2   | 1 2,0
            """)
    void theRules(String rule, String entries, String withMarks, String before) {
        assertThat(outcome(List.of(entries.split(" ")), true)).as(rule).isEqualTo(withMarks);
        assertThat(outcome(List.of(entries.split(" ")), false)).as(rule).isEqualTo(before);
    }

    /** The TypeScript client must find the same. Each entry is followed by the start of its slot. */
    @Test
    void theCommittedVectorsAreWhatThisCodeMakes() throws IOException {
        Random dice = new Random(1);
        List<String> vectors = new ArrayList<>();
        for (int i = 0; i < Integer.getInteger("vectors", 1_000); i++) {
            List<String> entries = madeUp(dice);
            Flood flood = flood(entries);
            String shown = IntStream.range(0, entries.size())
                    .mapToObj(at -> entries.get(at) + "@"
                            + flood.slots().get(at).toString().substring(0, 3))
                    .collect(Collectors.joining(" "));
            vectors.add(String.join("|", shown, outcome(entries, true), outcome(entries, false)));
        }
        Path made = Files.write(Path.of("target/mark-vectors.txt"), vectors);
        assertThat(made).hasSameTextualContentAs(Path.of("src/test/resources/mark-vectors.txt"));
    }

    private static List<String> madeUp(Random dice) {
        List<String> entries = new ArrayList<>();
        for (int count = dice.nextInt(3, 9); count > 0; count--) {
            int time = dice.nextInt(1, 8);
            boolean isBid = dice.nextInt(3) > 0;
            String scope = switch (dice.nextInt(8)) {
                case 0 -> isBid ? "B" : "!";
                case 1, 2, 3 -> "?" + dice.nextInt(time);
                case 4 -> ">" + dice.nextInt(time);
                default -> "";
            };
            String mark = List.of("", "a", "a", "b").get(dice.nextInt(4));
            entries.add(time + (isBid ? "+" : "-") + dice.nextInt(1, 3) + mark + scope);
        }
        return entries;
    }

    private static Flood flood(List<String> entries) {
        Flood flood = new Flood();
        for (int at = 0; at < entries.size(); at++) {
            Matcher entry = ENTRY.matcher(entries.get(at));
            assertThat(entry.matches()).isTrue();
            int time = Integer.parseInt(entry.group(1));
            int line = Integer.parseInt(entry.group(3));
            var _ = (entry.group(2).equals("+") ? flood.bid(line, time) : flood.withdrawal(line, time))
                    .marked(entry.group(4).hashCode());
            var _ = switch (entry.group(5)) {
                case "!" -> flood.sweeping();
                case "?" -> flood.havingSeen(Integer.parseInt(entry.group(6)));
                case ">" -> flood.succeeding(Integer.parseInt(entry.group(6)));
                case "B" -> flood.inSet(book(entries, time).indexOf(at));
                default -> flood;
            };
        }
        IntStream.range(1, 10)
                .filter(time -> !book(entries, time).isEmpty())
                .forEach(time -> flood.commit(
                                time,
                                Commit.of(book(entries, time).stream()
                                        .map(flood.slots()::get)
                                        .toList()))
                        .sweeping());
        return flood;
    }

    private static List<Integer> book(List<String> entries, int time) {
        return IntStream.range(0, entries.size())
                .filter(at -> entries.get(at).matches(time + ".*B"))
                .boxed()
                .toList();
    }

    private static String outcome(List<String> entries, boolean hasMarks) {
        Flood flood = flood(entries);
        Register register = new Register(1, hasMarks ? Edition.V5 : Edition.V4, 7).add(flood.batches(Digest.ZERO));
        Lines lines = register.lines();
        var _ = register.judgeLines(_ -> true);
        List<Integer> slots = flood.slots().stream().map(register::find).toList();
        return slots.subList(0, entries.size()).stream()
                .filter(slot -> !lines.isOverridden(slot) && !register.isWithdrawal(slot))
                .map(top -> lines.downFrom(top)
                        .mapToObj(slot -> "" + slots.indexOf(slot))
                        .collect(Collectors.joining(",")))
                .collect(Collectors.joining(" "));
    }
}
