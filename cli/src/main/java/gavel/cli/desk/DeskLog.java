package gavel.cli.desk;

import gavel.client.clock.Times;
import gavel.client.trader.Outcome;
import gavel.client.trader.Saved;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Json;
import gavel.wire.Digest;
import gavel.wire.MalformedException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Who did what, in a folder that has users. It is lines of JSON: one for each entry, which is on disk before anything of it is sent, and
 * a later one for its result. Any number of threads and processes may add to it.
 */
final class DeskLog {
    /** Longer rows go in a file of their own, so that books do not slow a reading of the log. */
    private static final int MOST_INLINE_BYTES = 2_000;

    private static final int MOST_CHARS = 300;
    private static final int ROWS_DESCRIBED = 3;

    /**
     * @param what in a few words, with no control character
     * @param result empty while it is under way, or if the desk stopped first
     */
    record Entry(
            long timeNs,
            String id,
            String user,
            Optional<Digest> auction,
            String action,
            String what,
            Optional<String> result) {}

    /** It has either an entry, or the result of the one with this id. */
    private record Line(String id, Optional<Entry> entry, Optional<List<Form.Row>> rows, Optional<String> result) {}

    private record Rows(List<Form.Row> rows) {}

    /** @param damaged how many lines could not be read */
    record Read(List<Entry> entries, int damaged) {}

    private final Users users;
    private final Path file;
    private final Path longRows;

    DeskLog(Path account) {
        this.users = new Users(account);
        this.file = account.resolve("desk").resolve("log.jsonl");
        this.longRows = file.resolveSibling("rows");
    }

    /** Returns the entry's id, if a log is kept. */
    Optional<String> begin(User user, Digest auction, Deed deed) {
        if (!users.areSetUp()) {
            return Optional.empty();
        }
        String id = newId();
        byte[] rows = Json.encode(new Rows(deed.rows()));
        if (rows.length > MOST_INLINE_BYTES) {
            DurableFiles.createSecret(longRows.resolve(id + ".json"), rows);
        }
        Entry entry = new Entry(
                Times.nowNs(),
                id,
                user.name(),
                Optional.of(auction),
                deed.action(),
                brief(describe(deed)),
                Optional.empty());
        append(
                new Line(
                        id,
                        Optional.of(entry),
                        Optional.of(deed.rows()).filter(_ -> rows.length <= MOST_INLINE_BYTES),
                        Optional.empty()),
                true);
        return Optional.of(id);
    }

    void end(String id, Answer answer) {
        append(new Line(id, Optional.empty(), Optional.empty(), Optional.of(brief(describe(answer)))), false);
    }

    /** Of something that is done already. */
    void note(User user, String action, String what) {
        if (users.areSetUp()) {
            String id = newId();
            Entry entry = new Entry(
                    Times.nowNs(), id, user.name(), Optional.empty(), action, brief(what), Optional.of("done"));
            append(new Line(id, Optional.of(entry), Optional.of(List.of()), Optional.empty()), true);
        }
    }

    /** The entries in so many bytes at the end, oldest first. */
    Read read(long lastBytes) {
        Map<String, Entry> entries = new LinkedHashMap<>();
        int damaged = 0;
        try (Stream<String> texts = lines(lastBytes)) {
            for (String text : (Iterable<String>) texts::iterator) {
                Optional<Line> parsed = parse(text);
                damaged += parsed.isEmpty() ? 1 : 0;
                parsed.ifPresent(line -> line.entry()
                        .ifPresentOrElse(
                                entry -> entries.put(line.id(), entry),
                                () -> entries.computeIfPresent(
                                        line.id(),
                                        (id, it) -> new Entry(
                                                it.timeNs(),
                                                id,
                                                it.user(),
                                                it.auction(),
                                                it.action(),
                                                it.what(),
                                                line.result()))));
            }
        }
        return new Read(List.copyOf(entries.values()), damaged);
    }

    /** As the instruction with this id gave them. */
    List<Form.Row> rows(String id) throws IOException {
        try (Stream<String> texts = lines(Long.MAX_VALUE)) {
            Line found = texts.filter(text -> text.contains(id))
                    .flatMap(text -> parse(text).stream())
                    .filter(line -> line.id().equals(id) && line.entry().isPresent())
                    .findFirst()
                    .orElseThrow(() -> new IllegalArgumentException("the log has no entry with that id"));
            return found.rows().isPresent()
                    ? found.rows().get()
                    : Json.decode(Rows.class, Files.readAllBytes(longRows.resolve(id + ".json")))
                            .rows();
        }
    }

    @SuppressWarnings("StreamResourceLeak") // The caller closes it.
    private Stream<String> lines(long lastBytes) {
        if (Files.notExists(file)) {
            return Stream.empty();
        }
        try {
            FileChannel in = FileChannel.open(file);
            long from = Math.max(0, in.size() - lastBytes);
            BufferedReader reader = new BufferedReader(
                    new InputStreamReader(Channels.newInputStream(in.position(from)), StandardCharsets.UTF_8));
            return reader.lines()
                    .skip(from > 0 ? 1 : 0)
                    .filter(text -> !text.isEmpty())
                    .onClose(() -> {
                        try {
                            reader.close();
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    });
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<Line> parse(String text) {
        try {
            return Optional.of(Json.decode(Line.class, text));
        } catch (MalformedException _) {
            return Optional.empty();
        }
    }

    /** The line break comes first, so that a line which a crash has cut short spoils no other. */
    private void append(Line line, boolean mustLast) {
        byte[] json = Json.encode(line);
        ByteBuffer bytes =
                ByteBuffer.allocate(json.length + 1).put((byte) '\n').put(json).flip();
        synchronized (DeskLog.class) {
            if (Files.notExists(file)) {
                DurableFiles.createSecret(file, new byte[0]);
            }
        }
        try (FileChannel out = FileChannel.open(file, StandardOpenOption.APPEND)) {
            while (bytes.hasRemaining()) {
                out.write(bytes);
            }
            if (mustLast) {
                out.force(false);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String newId() {
        return UUID.randomUUID().toString().replace("-", "").substring(16);
    }

    private static String describe(Deed deed) {
        String rows = deed.rows().stream()
                .limit(ROWS_DESCRIBED)
                .map(row -> row.lot()
                        + row.line().map(line -> " line " + line).orElse("")
                        + row.quantity().map(mw -> " " + mw + " MW at").orElse("")
                        + row.amount().map(amount -> " " + amount).orElse("")
                        + row.reference()
                                .filter(it -> !it.isEmpty())
                                .map(it -> " (" + it + ")")
                                .orElse(""))
                .collect(Collectors.joining("; "));
        int more = deed.rows().size() - ROWS_DESCRIBED;
        return (deed.borders().isEmpty() ? "" : "on " + String.join(", ", deed.borders()) + ": ")
                + (rows.isEmpty() ? "no rows" : rows)
                + (more > 0 ? "; and " + more + " more" : "");
    }

    private static String describe(Answer answer) {
        return switch (answer.body()) {
            case Answer.Problem problem -> (answer.status() == 500 ? "unknown: " : "not done: ") + problem.detail();
            case Outcome outcome -> describe(outcome.conclusion(), "confirmed");
            case Booked booked -> describe(booked.verdict(), "confirmed");
            case Saved saved -> describe(saved.conclusion(), "saved");
            default -> throw new IllegalArgumentException("this is no instruction's answer");
        };
    }

    private static String describe(Outcome.Conclusion conclusion, String success) {
        return switch (conclusion) {
            case CONFIRMED -> success;
            case UNCONFIRMED -> "unconfirmed";
            case NEEDS_ATTENTION -> "needs attention";
        };
    }

    private static String brief(String text) {
        return shown(text.length() > MOST_CHARS ? text.substring(0, MOST_CHARS) + "..." : text);
    }

    /** A user's text must not move a terminal's cursor, or seem to begin another entry. */
    static String shown(String text) {
        return text.replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", " ");
    }
}
