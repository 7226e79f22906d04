package gavel.rehearsal.secrecy;

import gavel.core.message.LogMessage;
import gavel.core.message.Message;
import gavel.core.message.OpeningMessage;
import gavel.crypto.group.Element;
import gavel.crypto.tdh2.Elements;
import gavel.protocol.ledger.Command;
import gavel.protocol.opening.Blind;
import gavel.wire.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** All that the validators have sent one another in all of their lives, read from their {@link Tap}s' records. */
final class Traffic {
    private final Path dir;
    private final int validators;
    private final Map<Integer, List<Message>> sent = new TreeMap<>();
    private final int[] bytesRead;

    Traffic(Path dir, int validators) {
        this.dir = dir;
        this.validators = validators;
        this.bytesRead = new int[validators + 1];
    }

    Path file(int validator) {
        return dir.resolve("sent-" + validator);
    }

    <T> List<T> from(int validator, Class<T> kind) {
        return read(validator).stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    <T> Stream<T> all(Class<T> kind) {
        return IntStream.rangeClosed(1, validators).boxed().flatMap(validator -> from(validator, kind).stream());
    }

    /** Every group element anywhere in a validator's opening messages, whatever they say that it is. */
    List<Element> elementsFrom(int validator) {
        return elements(from(validator, OpeningMessage.class)).distinct().toList();
    }

    List<Element> allElements() {
        return elements(all(OpeningMessage.class).toList()).distinct().toList();
    }

    /** The copies of each blind that was proposed for the log, for any auction. */
    List<List<Blind>> blinds() {
        return all(LogMessage.Propose.class)
                .flatMap(propose -> propose.body().stream())
                .flatMap(body -> body.commands().stream())
                .filter(Command.Publish.class::isInstance)
                .map(command -> ((Command.Publish) command).copies())
                .distinct()
                .toList();
    }

    private List<Message> read(int validator) {
        List<Message> messages = sent.computeIfAbsent(validator, _ -> new ArrayList<>());
        try (InputStream in = Files.newInputStream(file(validator))) {
            in.skipNBytes(bytesRead[validator]);
            ByteBuffer fresh = ByteBuffer.wrap(in.readAllBytes());
            // The last message may be half written.
            while (fresh.remaining() >= Integer.BYTES
                    && fresh.remaining() - Integer.BYTES >= fresh.getInt(fresh.position())) {
                byte[] message = new byte[fresh.getInt()];
                fresh.get(message);
                messages.add(Wire.decode(Message.class, message));
            }
            bytesRead[validator] += fresh.position();
            return messages;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<Element> elements(Object value) {
        return switch (value) {
            case Element element -> Stream.of(element);
            case Elements run -> IntStream.range(0, run.size()).mapToObj(run::get);
            case List<?> list -> list.stream().flatMap(Traffic::elements);
            case Record record ->
                Stream.of(record.getClass().getRecordComponents()).flatMap(part -> elements(read(part, record)));
            default -> Stream.empty();
        };
    }

    private static Object read(RecordComponent part, Record record) {
        try {
            return part.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("messages are public records", e);
        }
    }
}
