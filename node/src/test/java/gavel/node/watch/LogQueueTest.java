package gavel.node.watch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LogQueueTest {
    private static final int LINES = 10 * LogQueue.MOST_LINES;

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aPipeThatNobodyReadsHoldsUpNoWriterAndEveryLineIsShownOrCounted() throws Exception {
        Pipe pipe = Pipe.open();
        LogQueue queue = new LogQueue(new PrintStream(Channels.newOutputStream(pipe.sink()), false, UTF_8));
        try (PrintStream log = new PrintStream(queue, false, UTF_8);
                BufferedReader reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
            for (int i = 0; i < LINES; i++) {
                log.println("validator " + i + " is out of reach");
            }

            int shown = 0;
            int counted = 0;
            while (shown + counted < LINES) {
                String line = reader.readLine();
                if (line.matches("validator \\d+ is out of reach")) {
                    shown++;
                } else {
                    counted += Integer.parseInt(line.substring(0, line.indexOf(" lines were dropped")));
                }
            }
            assertThat(shown).isBetween(LogQueue.MOST_LINES, LINES - 1);
            assertThat(shown + counted).isEqualTo(LINES);
        }
    }
}
