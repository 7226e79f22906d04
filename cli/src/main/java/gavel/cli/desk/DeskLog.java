package gavel.cli.desk;

import gavel.client.clock.Times;
import gavel.client.trader.Outcome;
import gavel.client.trader.Plan;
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
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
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

    /** The actions whose rows only point to bids. */
    private static final Set<String> BY_NAME = Set.of("withdraw", "replace", "again");

    private static final String ACTED = "-acted";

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

    /**
     * It has either an entry, or the result of the one with this id.
     *
     * @param rows empty if they have a file, or were not kept
     * @param what with a result, the bids that it turned out to be for. Its rows then replace the entry's
     */
    private record Line(
            String id,
            Optional<Entry> entry,
            Optional<List<Form.Row>> rows,
            Optional<String> result,
            Optional<String> what) {}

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

    /**
     * Logs an instruction once the check has ended, and later its answer. One that the check stops takes little room, whatever it
     * asks, since a user needs no right to give it.
     */
    <T> T admit(User user, Digest auction, Deed deed, Tickets.Job job, Supplier<T> check) {
        boolean isAdmitted = false;
        try {
            T checked = check.get();
            isAdmitted = true;
            return checked;
        } finally {
            if (users.areSetUp()) {
                String id = begin(user, auction, deed, isAdmitted);
                String action = deed.action();
                job.whenAnswered(answer -> end(id, action, answer));
            }
        }
    }

    private String begin(User user, Digest auction, Deed deed, boolean isAdmitted) {
        String id = newId();
        String what = (deed.borders().isEmpty() ? "" : "on " + String.join(", ", deed.borders()) + ": ")
                + describe(deed.rows());
        Entry entry = new Entry(
                Times.nowNs(),
                id,
                user.name(),
                Optional.of(auction),
                deed.action(),
                isAdmitted ? shown(what) : brief(what),
                Optional.empty());
        Optional<List<Form.Row>> rows = inline(deed.rows(), isAdmitted ? Optional.of(id) : Optional.empty());
        append(new Line(id, Optional.of(entry), rows, Optional.empty(), Optional.empty()), true);
        return id;
    }

    /** The rows of a withdrawal need name no amount, and those of {@code again} name only what it leaves out. */
    private void end(String id, String action, Answer answer) {
        Optional<List<Form.Row>> acted = answer.body() instanceof Outcome outcome && BY_NAME.contains(action)
                ? Optional.of(outcome.rows().stream()
                        .map(Outcome.Row::step)
                        .filter(step -> step.action() != Plan.Action.LEAVE_OUT)
                        .map(Form.Row::of)
                        .toList())
                : Optional.empty();
        append(
                new Line(
                        id,
                        Optional.empty(),
                        acted.flatMap(rows -> inline(rows, Optional.of(id + ACTED))),
                        Optional.of(brief(describe(answer))),
                        acted.map(DeskLog::describe)),
                false);
    }

    /** Returns the rows if a line has room for them. Otherwise they go in the file with this name, if there is one. */
    private Optional<List<Form.Row>> inline(List<Form.Row> rows, Optional<String> name) {
        byte[] json = Json.encode(new Rows(rows));
        if (json.length <= MOST_INLINE_BYTES) {
            return Optional.of(rows);
        }
        name.ifPresent(it -> DurableFiles.createSecret(longRows.resolve(it + ".json"), json));
        return Optional.empty();
    }

    /** Of something that is done already. */
    void note(User user, String action, String what) {
        if (users.areSetUp()) {
            String id = newId();
            Entry entry = new Entry(
                    Times.nowNs(), id, user.name(), Optional.empty(), action, shown(what), Optional.of("done"));
            append(new Line(id, Optional.of(entry), Optional.of(List.of()), Optional.empty(), Optional.empty()), true);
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
                                                line.what().orElse(it.what()),
                                                line.result()))));
            }
        }
        return new Read(List.copyOf(entries.values()), damaged);
    }

    /** As the instruction with this id gave them, or the bids that they were found to name. */
    List<Form.Row> rows(String id) throws IOException {
        try (Stream<String> texts = lines(Long.MAX_VALUE)) {
            Line found = texts.filter(text -> text.contains(id))
                    .flatMap(text -> parse(text).stream())
                    .filter(line -> line.id().equals(id)
                            && (line.entry().isPresent() || line.what().isPresent()))
                    .reduce((_, later) -> later)
                    .orElseThrow(() -> new IllegalArgumentException("the log has no entry with that id"));
            Path own = longRows.resolve(id + (found.entry().isPresent() ? "" : ACTED) + ".json");
            if (found.rows().isEmpty() && Files.notExists(own)) {
                throw new IllegalArgumentException(
                        "the log lacks its rows. It keeps none of a large call that it refuses");
            }
            return found.rows().isPresent()
                    ? found.rows().get()
                    : Json.decode(Rows.class, Files.readAllBytes(own)).rows();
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

    private static String describe(List<Form.Row> all) {
        String rows = all.stream()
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
        int more = all.size() - ROWS_DESCRIBED;
        return brief(rows.isEmpty() ? "no rows" : rows) + (more > 0 ? "; and " + more + " more" : "");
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
